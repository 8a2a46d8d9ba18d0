//! How a group's entry is encoded, so that the rosters of format 6 can be read.
//!
//! Those have no vouched claims, and format 7 has no tagged fields. So the claims are carried by a
//! new variant in the place of the stage, and an entry without any has the bytes that it had in format 6.

use serde::{Deserialize, Serialize};

use super::{GroupEntry, Reseating, Size, Stage};
use crate::base::extension::extension;
use crate::base::identity::incarnation::IncarnationMap;
use crate::{Format, MachineId, Start};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(super) struct EncodedGroupEntry {
    members: Vec<MachineId>,
    founders: Vec<(MachineId, Start)>,
    stage: EncodedStage,
    reseating: Option<Reseating>,
    overdue: Vec<MachineId>,
    #[serde(skip)]
    ext: GroupEntryExt,
}

extension! {
    #[derive(Eq)]
    pub struct GroupEntryExt for EncodedGroupEntry {
        /// The format of the group's first state, on which its founders must agree whichever edition each has.
        1 => pub first_format: Format,
        /// It was to retire, but has a partition that is too large to move. It is not chosen again.
        72 => pub stays: bool,
        /// What one replica takes at most, as its leader last reported. Needs format 11.
        110 => pub size: Size,
    }
}

impl GroupEntryExt {
    pub(super) fn founded_in(format: Format) -> GroupEntryExt {
        GroupEntryExt { first_format: format, ..GroupEntryExt::default() }
    }
}

#[derive(Serialize, Deserialize)]
enum EncodedStage {
    Unborn,
    Open,
    Retiring,
    WithVouchedClaims(Stage, IncarnationMap),
}

impl From<GroupEntry> for EncodedGroupEntry {
    fn from(entry: GroupEntry) -> EncodedGroupEntry {
        let GroupEntry { members, founders, stage, reseating, overdue, vouched, ext } = entry;
        let stage = match stage {
            _ if vouched != IncarnationMap::default() => EncodedStage::WithVouchedClaims(stage, vouched),
            Stage::Unborn => EncodedStage::Unborn,
            Stage::Open => EncodedStage::Open,
            Stage::Retiring => EncodedStage::Retiring,
        };
        EncodedGroupEntry { members, founders, stage, reseating, overdue, ext }
    }
}

impl From<EncodedGroupEntry> for GroupEntry {
    fn from(entry: EncodedGroupEntry) -> GroupEntry {
        let EncodedGroupEntry { members, founders, stage, reseating, overdue, ext } = entry;
        let (stage, vouched) = match stage {
            EncodedStage::Unborn => (Stage::Unborn, IncarnationMap::default()),
            EncodedStage::Open => (Stage::Open, IncarnationMap::default()),
            EncodedStage::Retiring => (Stage::Retiring, IncarnationMap::default()),
            EncodedStage::WithVouchedClaims(stage, vouched) => (stage, vouched),
        };
        GroupEntry { members, founders, stage, reseating, overdue, vouched, ext }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;
    use crate::base::codec::{decode, encode};
    use crate::roster::{FIRST_GROUP, Room, Roster};

    /// From the identity file of a cluster of one, as the build `8e6139de` wrote it.
    const ROSTER_OF_FORMAT_6: &str = "\
        c08796dae59cbeabcd0101ffffffff0f8080028004ac0200000001010e3132372e302e302e313a37343030000000\
        01a59ab0b588e18ecdea01030001010101a59ab0b588e18ecdea010100000101010101a59ab0b588e18ecdea0101\
        00000201010101a59ab0b588e18ecdea0101000002030000000000000000000000000000000101000000";

    fn bytes_of_format_6() -> Vec<u8> {
        let byte = |at| u8::from_str_radix(&ROSTER_OF_FORMAT_6[at..at + 2], 16).unwrap();
        (0..ROSTER_OF_FORMAT_6.len()).step_by(2).map(byte).collect()
    }

    #[test]
    fn a_roster_of_format_6_is_read() {
        let roster: Roster = decode(&bytes_of_format_6()).unwrap();
        assert_eq!(roster.cluster, ClusterId(0xcd56_f8e6_5b45_83c0));
        assert_eq!(roster.machines[&MachineId(1)].room, Room::Enough);
        assert_eq!(roster.groups.len(), 3);
        for entry in roster.groups.values() {
            assert_eq!((&*entry.members, entry.stage), (&[MachineId(1)][..], Stage::Open));
        }
        assert_eq!(encode(&roster), bytes_of_format_6());
    }

    #[test]
    fn an_entry_keeps_its_stage_with_and_without_claims() {
        let roster: Roster = decode(&bytes_of_format_6()).unwrap();
        let claim = Some((1u64, Start(7)));
        let claims = decode(&encode(&vec![(MachineId(1), claim, claim)])).unwrap();
        for vouched in [IncarnationMap::default(), claims] {
            for stage in [Stage::Unborn, Stage::Open, Stage::Retiring] {
                let entry =
                    GroupEntry { stage, vouched: vouched.clone(), ..roster.groups[&FIRST_GROUP].clone() };
                assert_eq!(decode::<GroupEntry>(&encode(&entry)).unwrap(), entry);
            }
        }
    }
}
