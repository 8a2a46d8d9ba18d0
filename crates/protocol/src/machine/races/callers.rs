//! A revoked caller stays out, and a greedy one takes only its share.

use rightlink_wire::{Op, Outcome};

use super::trio::Trio;
use crate::admin::{AdminRequest, Setting};

#[test]
fn a_revocation_is_on_every_disk_long_before_the_next_checkpoint() {
    let mut trio = Trio::new();
    let machines = trio.roles();
    let revoke = AdminRequest::Set(Setting::Revoke("stolen".into()));
    assert!(matches!(trio.call(machines[0], Op::from(&revoke)), Outcome::Admin(_)));
    let knows = |trio: &Trio, id| trio.machine(id).roster().settings.revoked.contains("stolen");
    trio.run_until(|trio| machines.iter().all(|&id| knows(trio, id)));
    trio.run_ms(2);
    for id in machines {
        trio.restart(id);
        assert!(knows(&trio, id), "{id} has forgotten");
    }
}
