//! A collector's verdict can overtake the roster that would have brought it up to date.

use super::trio::Trio;
use crate::MachineId;
use crate::cluster::identity::roster_check::RosterCheck;
use crate::message::Message;
use crate::message::quorum::Verdict;
use crate::storage::WatermarkPlace;

const ASKER: MachineId = MachineId(1);
const COLLECTOR: MachineId = MachineId(2);

/// A quorum of that list need not have heard of a recovery (bug 322).
#[test]
fn a_quorum_of_an_earlier_list_of_electors_passes_no_restart_check() {
    let mut trio = Trio::new();
    let earlier = trio.machine(COLLECTOR).roster().clone();
    trio.add_spare(ASKER);
    trio.machine_mut(MachineId(4)).env.health.watermark = WatermarkPlace::OtherFileSystem;
    trio.run_ms(3000);
    let present = trio.machine(COLLECTOR).roster().clone();
    trio.hold(|packet| matches!(packet.message(), Message::Quorum(_)));
    trio.restart(ASKER);
    let passes = [earlier, present].map(|roster| {
        let env = &mut trio.machine_mut(ASKER).env;
        let verdict =
            Verdict { asker: env.start, edition: roster.edition, epoch: roster.epoch(), shortfall: None };
        RosterCheck::handle_verdict(COLLECTOR, verdict, env);
        trio.run_ms(500);
        trio.machine(ASKER).has_compared_rosters()
    });
    assert_eq!(passes, [false, true]);
}
