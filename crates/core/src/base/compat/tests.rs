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
    pub struct MachineStatus {
        pub base: u32,
        #[serde(skip)]
        pub ext: MachineStatusExt,
    }

    extension! {
        pub struct MachineStatusExt for MachineStatus {
            999 => pub unknown: Format,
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

fn beyond_format_9(value: &impl Serialize) -> Option<Addition> {
    let found = find_addition(Format::V9, value);
    assert_eq!(watch(Format::V9, || codec::encode(value)).1, found);
    found
}

fn ledger(format: Format, unknown: Format) -> later::GroupMeta {
    later::GroupMeta { base: 1, ext: later::GroupMetaExt { format, unknown } }
}

#[test]
fn a_newer_variant_is_found_within_a_known_tag() {
    let found = beyond_format_9(&ledger(Format::V10, Format::default()));
    assert_eq!(found, Some(Addition::Variant("Format", "V10")));
    for format in [Format::V9, Format::V10] {
        assert_eq!(format_of(&ledger(format, Format::default())), format);
    }
}

#[test]
fn an_unknown_tag_is_an_addition_unless_it_only_informs_an_operator() {
    assert_eq!(
        beyond_format_9(&ledger(Format::V9, Format::V9)),
        Some(Addition::Tag("GroupMetaExt", "unknown"))
    );
    let status = later::MachineStatus { base: 1, ext: later::MachineStatusExt { unknown: Format::V10 } };
    assert_eq!(beyond_format_9(&status), None);
}

#[test]
fn the_first_tag_of_a_struct_is_an_addition() {
    let settings = |first| later::Settings { base: 1, ext: later::SettingsExt { first } };
    assert_eq!(beyond_format_9(&settings(true)), Some(Addition::TaggedField("Settings")));
    assert_eq!(beyond_format_9(&settings(false)), None);
}
