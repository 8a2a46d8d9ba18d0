use serde::Serialize;

use super::{Addition, Format, find_addition, format_of, watch};
use crate::base::codec;

/// These have the names of released types, as a later release might extend them.
mod later {
    use serde::{Deserialize, Serialize};

    use crate::Format;
    use crate::base::extension::extension;

    #[derive(Serialize, Deserialize)]
    #[serde(remote = "Self")]
    pub struct GroupMeta {
        pub base: u32,
        #[serde(skip)]
        pub ext: GroupMetaExt,
    }

    extension! {
        pub struct GroupMetaExt for GroupMeta {
            1 => pub format: Format,
            99 => pub unknown: Format,
        }
    }

    #[derive(Serialize, Deserialize)]
    #[serde(remote = "Self")]
    pub struct Settings {
        pub base: u32,
        #[serde(skip)]
        pub ext: SettingsExt,
    }

    extension! {
        pub struct SettingsExt for Settings {
            1 => pub first: bool,
        }
    }
}

fn beyond_format_8(value: &impl Serialize) -> Option<Addition> {
    let found = find_addition(Format::V8, value);
    assert_eq!(watch(Format::V8, || codec::encode(value)).1, found);
    found
}

fn ledger(format: Format, unknown: Format) -> later::GroupMeta {
    later::GroupMeta { base: 1, ext: later::GroupMetaExt { format, unknown } }
}

#[test]
fn a_newer_variant_is_found_within_a_known_tag() {
    assert_eq!(beyond_format_8(&ledger(Format::V9, Format::V7)), Some(Addition::Variant("Format", "V9")));
    for format in [Format::V7, Format::V8, Format::V9] {
        assert_eq!(format_of(&ledger(format, Format::V7)), format);
    }
}

#[test]
fn an_unknown_tag_may_hold_anything_if_its_struct_had_tags_already() {
    let value = ledger(Format::V7, Format::V9);
    assert_eq!(beyond_format_8(&value), None);
    assert_eq!(find_addition(Format::V7, &value), Some(Addition::TaggedField("GroupMeta")));
}

#[test]
fn the_first_tag_of_a_struct_is_an_addition() {
    let settings = |first| later::Settings { base: 1, ext: later::SettingsExt { first } };
    assert_eq!(beyond_format_8(&settings(true)), Some(Addition::TaggedField("Settings")));
    assert_eq!(beyond_format_8(&settings(false)), None);
}
