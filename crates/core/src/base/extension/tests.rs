use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::extension;
use crate::MachineId;
use crate::base::codec::{decode, encode};

/// Checks both forms of a struct whose first field has each of these values.
macro_rules! check {
    ($type:ty: $($first:expr),*) => {{
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(remote = "Self")]
        struct Sample {
            first: $type,
            last: u8,
            #[serde(skip)]
            ext: SampleExt,
        }
        extension! {
            struct SampleExt for Sample {
                1 => count: u64,
                300 => name: String,
            }
        }
        $(
            let plain = Sample { first: $first, last: 0x80, ext: SampleExt::default() };
            assert_eq!(encode(&plain), encode(&(&plain.first, plain.last)));
            let with = |count, name: &str| Sample { ext: SampleExt { count, name: name.into() }, ..plain.clone() };
            let all = vec![plain.clone(), with(7, ""), with(0, "a"), with(u64::MAX, "b"), plain.clone()];
            let bytes = encode(&all);
            assert_eq!(decode::<Vec<Sample>>(&bytes).unwrap(), all);
            assert!((0..bytes.len()).all(|length| decode::<Vec<Sample>>(&bytes[..length]).is_err()));

            let with_unknown_tag = [&[0x80, 0, 2, 1, 1, 7, 2, 1, 9][..], &encode(&plain)].concat();
            assert_eq!(decode::<Sample>(&with_unknown_tag).unwrap(), with(7, ""));
        )*
    }};
}

#[test]
fn a_struct_keeps_its_bytes_until_a_tagged_field_is_set_whatever_it_begins_with() {
    check!(u64: 0, 127, 128, 1 << 14, u64::MAX);
    check!(MachineId: MachineId(128));
    check!((u16, bool): (128, false));
    check!(bool: false, true);
    check!(String: String::new(), "é".repeat(64));
    check!(Option<u8>: None, Some(0));
    check!(Result<u32, String>: Ok(1), Err("a".into()));
    check!(Vec<u32>: vec![], vec![0; 128]);
    check!(BTreeMap<u32, u32>: BTreeMap::new(), [(1, 2), (3, 4)].into());
}
