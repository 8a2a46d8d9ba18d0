//! Pins the shape of everything that is encoded with `codec`, for a peer, a tool, a disk or a backup.
//!
//! The encoding has no field names or tags. Move a field or a variant, and another release reads the same bytes
//! as something else. Tests of one release against itself cannot see that, so this one reads the source.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};

use quote::ToTokens;
use rightlink_wire::FORMAT;
use syn::{Attribute, Fields, Item};

const SOURCES: [&str; 6] =
    ["tree/src", "wire/src", "protocol/src", "disk/src", "server/src", "cli/src/archive"];
const PINNED: &str = "tests/formats";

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
            "An encoded type of {} has changed, first at `{}`, which is now `{}`.\nIf docs/formats.md allows that, run \
             this, and commit {PINNED}:\n\n    REWRITE=1 cargo test --workspace no_encoded_type\n",
            file.display(),
            was.trim(),
            is.trim()
        );
    }
}

/// Returns the text of each pinned file. There is one for each crate, and in the protocol for each top-level module.
fn listings() -> BTreeMap<PathBuf, String> {
    let mut shapes = BTreeMap::from([("release".to_owned(), vec![format!("This release {FORMAT}.\n")])]);
    for source in SOURCES {
        let (root, owner) = (Path::new("..").join(source), source.split('/').next().unwrap());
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
        _ => return None,
    };
    let is_encoded = attributes.iter().any(|a| a.path().is_ident("derive") && text(a).contains("Serialize"));
    let lines: String = lines.iter().map(|line| format!("    {line}\n")).collect();
    is_encoded.then(|| format!("{name}{}\n{lines}", options(attributes)))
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
