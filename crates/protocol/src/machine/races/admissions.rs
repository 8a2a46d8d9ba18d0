//! Applications to a machine whose disk is behind its memory.

use super::trio::Trio;
use crate::admin::{AdminReply, AdminRequest};
use crate::roster::{Applicant, Change, Roster, RunId};
use crate::{MachineId, Start};

const SEED: MachineId = MachineId(1);

fn applicant(address: &str) -> Applicant {
    Applicant { address: address.into(), zone: String::new(), start: Start(99) }
}

/// Gives the seed a newer roster, as gossip would.
fn edit_roster(trio: &mut Trio, edit: impl FnOnce(&mut Roster)) {
    let mut roster = trio.machine(SEED).roster().clone();
    edit(&mut roster);
    trio.machine_mut(SEED).adopt_roster(roster);
}

fn is_given_roster(trio: &mut Trio, address: &str) -> bool {
    matches!(trio.ask(SEED, &AdminRequest::Join(applicant(address))), Ok(AdminReply::Roster(_)))
}

/// Each era takes its numbers from a random block, so a newcomer's may be below those of older machines.
#[test]
fn a_newcomer_waits_for_the_disk_although_an_earlier_era_gave_out_higher_numbers() {
    let mut trio = Trio::new();
    trio.hold(|_| true);
    for (run, address) in [(9, "m4"), (2, "m5")] {
        edit_roster(&mut trio, |roster| {
            *roster = roster.begin_era(RunId(run), &[]).unwrap().found_home((MachineId(2), Start(0)))
        });
        trio.run_ms(10);
        trio.disk(SEED).is_stalled = true;
        edit_roster(&mut trio, |roster| {
            let mut draft = crate::roster::Draft::default();
            draft.apply(Change::Join(applicant(address)), roster);
            draft.publish(roster);
        });
        assert!(!is_given_roster(&mut trio, address), "no disk lists {address}");
        trio.disk(SEED).is_stalled = false;
        assert!(is_given_roster(&mut trio, address));
    }
}
