//! The files of an unusable store may be all that is left of some writes.

use super::trio::Trio;

#[test]
fn a_store_that_was_set_aside_is_released_only_if_the_others_can_rebuild_it() {
    for unusable in [1, 2] {
        let mut trio = Trio::new();
        let machines = trio.roles();
        for &id in &machines[..unusable] {
            trio.disk(id).set_aside();
            trio.restart(id);
        }
        trio.run_ms(5000);
        assert!(machines[..unusable].iter().all(|&id| trio.disk(id).has_set_aside == (unusable == 2)));
    }
}
