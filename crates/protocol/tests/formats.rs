//! Pins the shape of everything that is encoded with `codec`, for a peer, a tool, a disk or a backup.
//!
//! The encoding has no field names or tags. Move a field or a variant, and another release reads the same bytes
//! as something else. Tests of one release against itself cannot see that, so this one reads the source.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};

use quote::ToTokens;
use rightlink_protocol::admin::{AdminReply, AdminRequest, RevocationsVersion};
use rightlink_protocol::codec;
use rightlink_protocol::compat::RELEASED;
use rightlink_wire::FORMAT;
use syn::parse::ParseStream;
use syn::{Attribute, Fields, Ident, Item, LitInt, Token, Visibility};

const SOURCES: [&str; 7] =
    ["tree/src", "wire/src", "core/src", "protocol/src", "disk/src", "server/src", "cli/src/archive"];
const PINNED: &str = "tests/formats";
const EXTENSION: &str = "#[serde(skip)]ext: ";

#[test]
fn no_encoded_type_changes_unnoticed() {
    let found = listings();
    if env::var_os("REWRITE").is_some() {
        fs::remove_dir_all(PINNED).unwrap();
        fs::create_dir(PINNED).unwrap();
        found.iter().for_each(|(file, listing)| fs::write(file, listing).unwrap());
    }
    let pinned_files = fs::read_dir(PINNED).unwrap().map(|entry| entry.unwrap().path());
    for file in pinned_files.chain(found.keys().cloned()) {
        let pinned = fs::read_to_string(&file).unwrap_or_default();
        let listing = found.get(&file).map_or("", String::as_str);
        let (was, is) = pinned.lines().zip(listing.lines()).find(|(was, is)| was != is).unwrap_or_default();
        assert!(
            pinned == listing,
            "An encoded type of {} has changed, first at `{}`, which is now `{}`.\nIf docs/design/formats.md allows that, run \
             this, and commit {PINNED}:\n\n    REWRITE=1 cargo test --workspace no_encoded_type\n",
            file.display(),
            was.trim(),
            is.trim()
        );
    }
}

#[test]
fn every_type_of_a_released_format_keeps_its_encoding() {
    let source: String = listings().into_values().collect();
    for (format, released) in RELEASED {
        let changed = changes_since(released, &source);
        assert!(
            changed.is_empty(),
            "These types of format {format} are gone, or have changed by more than a variant at the end or a tagged field: {changed:?}.\n\
             If their bytes are the same all the same, as after a change of name, edit crates/core/src/base/compat/format-{format}.txt to match."
        );
    }
}

#[test]
fn a_released_tag_keeps_its_number_and_its_type() {
    let released = RELEASED[0].1;
    let after = |old, new| changes_since(released, &released.replacen(old, new, 1));
    let tag = "    1 => first_format: Format\n";
    assert!(after(tag, "    2 => new: u8\n    1 => first_format: Format\n").is_empty());
    for changed in ["    2 => first_format: Format\n", "    1 => first_format: u8\n", ""] {
        assert_eq!(after(tag, changed), ["protocol::GroupEntryExt"]);
    }
    assert_eq!(after("    #[serde(skip)]ext: LoadExt\n", ""), ["protocol::Load"]);
}

#[test]
fn only_an_appended_variant_or_a_tagged_field_leaves_a_released_format_intact() {
    let released = RELEASED[0].1;
    let after = |old, new| changes_since(released, &released.replacen(old, new, 1));
    assert!(after("| V9()\n", "| V9()\n    | New()\n").is_empty());
    assert!(after("fanout: u32\n", "fanout: u32\n    #[serde(skip)]ext: SettingsExt\n").is_empty());
    assert_eq!(after("| Reinstate(String)\n", "| New()\n    | Reinstate(String)\n"), ["protocol::Setting"]);
    assert_eq!(after("| Reinstate(String)\n", "| Reinstate(String, u8)\n"), ["protocol::Setting"]);
    assert_eq!(after("    | Reinstate(String)\n", ""), ["protocol::Setting"]);
    assert_eq!(
        after("revoked: BTreeSet<String>\n", "revoked: BTreeSet<String>\n    new: u8\n"),
        ["protocol::Settings"]
    );
}

/// A reader could not tell which of the two a prefix of tagged fields belongs to.
#[test]
fn no_struct_with_tagged_fields_begins_with_another() {
    let source: String = listings().into_values().collect();
    let types = encodings(&source);
    let short = |name: &str| name.split(['#', '<']).next().unwrap().rsplit("::").next().unwrap().to_owned();
    let has_tags = |members: &[&str]| members.iter().any(|member| member.starts_with(EXTENSION));
    for (name, members) in types.iter().filter(|(_, members)| has_tags(members)) {
        let mut first = members.first();
        while let Some(field) = first.filter(|member| !member.starts_with('|')) {
            let field_type = field.rsplit(": ").next().unwrap();
            let Some((_, inner)) = types.iter().find(|(other, _)| short(other) == short(field_type)) else {
                break;
            };
            assert!(
                !has_tags(inner),
                "{name} has tagged fields, and begins with {field_type}, which has them too"
            );
            first = inner.first();
        }
    }
}

/// A proxy checks no format before it polls, so one of any release may be at the other end.
#[test]
fn the_exchange_of_revocations_keeps_its_bytes() {
    let version = RevocationsVersion { recoveries: codec::decode(&[2]).unwrap(), edition: 300 };
    assert_eq!(codec::encode(&AdminRequest::Revocations { known: Some(version) }), [16, 1, 2, 0xac, 2]);
    let reply = AdminReply::Revocations { version, names: Some(["ab".to_owned()].into()) };
    assert_eq!(codec::encode(&reply), [9, 2, 0xac, 2, 1, 1, 2, b'a', b'b']);
}

/// Returns the names of the `released` types for which `listing` has none with the same encoding.
fn changes_since(released: &str, listing: &str) -> Vec<String> {
    let present = encodings(listing);
    let is_tagged = |line: &&str| line.contains(" => ") || line.starts_with(EXTENSION);
    let is_kept = |(name, was): &(String, Vec<&str>)| {
        let (tags, ordered): (Vec<&str>, Vec<&str>) = was.iter().copied().partition(is_tagged);
        let only_grows = |is: &[&str]| {
            let untagged = Vec::from_iter(is.iter().copied().filter(|line| !is_tagged(line)));
            let added = untagged.strip_prefix(&ordered[..]);
            tags.iter().all(|tag| is.contains(tag))
                && added.is_some_and(|added| added.iter().all(|line| line.starts_with('|')))
        };
        present.iter().any(|(other, is)| other == name && only_grows(is))
    };
    encodings(released).into_iter().filter(|old| !is_kept(old)).map(|(name, _)| name).collect()
}

/// Splits a listing into its types, each with those of its lines that have a part in the encoding.
fn encodings(listing: &str) -> Vec<(String, Vec<&str>)> {
    let mut types: Vec<(String, Vec<&str>)> = Vec::new();
    for line in listing.lines().filter(|line| !line.starts_with('#')) {
        match line.strip_prefix("    ") {
            None => types.push((line.replace("#[serde(remote=\"Self\")]", ""), Vec::new())),
            Some(member) if member.starts_with("#[serde(skip)]") && !member.starts_with(EXTENSION) => {}
            Some(member) if member.starts_with("ext: ") => {}
            Some(member) => types.last_mut().unwrap().1.push(member),
        }
    }
    types
}

/// Returns the text of each pinned file. There is one for each crate, and in the protocol for each top-level module.
fn listings() -> BTreeMap<PathBuf, String> {
    let mut shapes = BTreeMap::from([(
        "release".to_owned(),
        vec![format!("This release reads formats {}.\n", FORMAT.reads)],
    )]);
    for source in SOURCES {
        let (root, owner) = (Path::new("..").join(source), source.split('/').next().unwrap());
        // The lists know the two as one crate.
        let owner = if owner == "core" { "protocol" } else { owner };
        for file in files_in(&root) {
            let module = Path::new(file.strip_prefix(&root).unwrap().iter().next().unwrap());
            let subject = match owner {
                "protocol" => format!("{owner}-{}", module.file_stem().unwrap().display()),
                _ => owner.to_owned(),
            };
            let items = syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap().items;
            for shape in items.iter().filter_map(shape) {
                shapes.entry(subject.clone()).or_default().push(format!("{owner}::{shape}"));
            }
        }
    }
    shapes.values_mut().for_each(|shapes| shapes.sort());
    let file_of = |subject| Path::new(PINNED).join(format!("{subject}.txt"));
    shapes.into_iter().map(|(subject, shapes)| (file_of(subject), shapes.concat())).collect()
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] });
    files.filter(|file| file.extension().is_some_and(|extension| extension == "rs")).collect()
}

/// A line for the type, and one for each field or variant.
fn shape(item: &Item) -> Option<String> {
    let (name, attributes, lines) = match item {
        Item::Struct(item) => (&item.ident, &item.attrs, fields(&item.fields)),
        Item::Enum(item) => {
            let variant = |variant: &syn::Variant| {
                format!(
                    "| {}{}({})",
                    options(&variant.attrs),
                    variant.ident,
                    fields(&variant.fields).join(", ")
                )
            };
            (&item.ident, &item.attrs, item.variants.iter().map(variant).collect())
        }
        Item::Macro(item) if item.mac.path.is_ident("extension") => {
            return item.mac.parse_body_with(tagged_fields).ok();
        }
        _ => return None,
    };
    let is_encoded = attributes.iter().any(|a| a.path().is_ident("derive") && text(a).contains("Serialize"));
    let lines: String = lines.iter().map(|line| format!("    {line}\n")).collect();
    is_encoded.then(|| format!("{name}{}\n{lines}", options(attributes)))
}

/// Gives the same for the body of an `extension!` that declares a struct.
fn tagged_fields(input: ParseStream) -> syn::Result<String> {
    input.call(Attribute::parse_outer)?;
    input.parse::<Visibility>()?;
    input.parse::<Token![struct]>()?;
    let mut listing = format!("{}\n", input.parse::<Ident>()?);
    input.parse::<Token![for]>()?;
    input.parse::<Ident>()?;
    let body;
    syn::braced!(body in input);
    let line = |input: ParseStream| {
        input.call(Attribute::parse_outer)?;
        let tag: LitInt = input.parse()?;
        input.parse::<Token![=>]>()?;
        let field = input.call(syn::Field::parse_named)?;
        Ok(format!("    {tag} => {}: {}\n", text(&field.ident), text(&field.ty)))
    };
    listing.extend(body.parse_terminated(line, Token![,])?);
    Ok(listing)
}

fn fields(fields: &Fields) -> Vec<String> {
    let field = |field: &syn::Field| {
        let name = field.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
        format!("{}{name}{}", options(&field.attrs), text(&field.ty))
    };
    fields.iter().map(field).collect()
}

fn options(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|attribute| attribute.path().is_ident("serde")).map(text).collect()
}

fn text(syntax: &impl ToTokens) -> String {
    syntax.to_token_stream().to_string().replace(' ', "")
}
