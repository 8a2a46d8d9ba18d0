//! When half of the voters can prove a disk without the rest.
//!
//! Between a newcomer's promotion and a leaver's removal, a group of three has four voters. If the leaver is dead and the
//! newcomer reboots, the two that have run all along are no majority, and the newcomer would wait for the leaver's report.
//!
//! It need not, if every majority has a proven voter in it. Those voters then have every committed entry and know every term
//! that has had a leader. Once they have recorded the newcomer's [incarnation](super::incarnation), no majority can count
//! what it promised before. That must hold for each membership under which an entry may have been committed last.

use crate::MachineId;
use crate::base::raft::Membership;

/// Whether `applied` has an even number of voters, and no majority of it, of the membership before it or of one that is `coming`
/// lacks a proven voter. `holders` are those of a roster that is no older than `applied`, if the machine has one.
pub fn meets_every_majority<'a>(
    applied: &Membership,
    mut coming: impl Iterator<Item = &'a Membership>,
    holders: Option<Vec<MachineId>>,
    is_proven: impl Fn(MachineId) -> bool,
) -> bool {
    let are_met =
        |voters: &[MachineId]| 2 * voters.iter().filter(|&&voter| is_proven(voter)).count() >= voters.len();
    let voters = &applied.voters[..];
    // The last change may have promoted the last voter, or removed one. The roster lists that until a later entry is committed.
    let (Some((_, before_promotion)), Some(holders)) = (voters.split_last(), holders) else { return false };
    let mut removed = holders.into_iter().filter(|&holder| !applied.includes(holder));
    voters.len().is_multiple_of(2)
        && are_met(voters)
        && are_met(before_promotion)
        && removed.all(|leaver| are_met(&[voters, &[leaver]].concat()))
        && coming.all(|next| are_met(&next.voters))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn suffice(proven: &[u32], applied: &[u32], coming: &[&[u32]], holders: Option<&[u32]>) -> bool {
        let ids = |machines: &[u32]| Vec::from_iter(machines.iter().copied().map(MachineId));
        let of = |voters| Membership { voters: ids(voters), ..Membership::default() };
        let coming = Vec::from_iter(coming.iter().map(|voters| of(voters)));
        meets_every_majority(&of(applied), coming.iter(), holders.map(ids), |id| proven.contains(&id.0))
    }

    const FOUR: &[u32] = &[1, 2, 3, 4];

    #[test]
    fn the_two_that_stay_speak_for_the_leaver_and_the_newcomer() {
        assert!(suffice(&[1, 2], FOUR, &[], Some(FOUR)));
        assert!(suffice(&[1, 2], FOUR, &[&[1, 2, 4]], Some(FOUR)));
        assert!(!suffice(&[1], FOUR, &[], Some(FOUR)));
    }

    #[test]
    fn no_half_speaks_for_a_majority_of_an_earlier_or_a_later_membership() {
        assert!(!suffice(&[1, 4], FOUR, &[], Some(FOUR)), "2 and 3 were a majority before the promotion");
        assert!(!suffice(&[1, 3], FOUR, &[&[1, 2, 4]], Some(FOUR)), "2 and 4 may be one by now");
        assert!(!suffice(&[1, 2], FOUR, &[], Some(&[1, 2, 3, 4, 5])), "3, 4 and 5 may have been one");
        assert!(!suffice(&[1, 2], FOUR, &[], None), "an old roster may not list 5");
    }
}
