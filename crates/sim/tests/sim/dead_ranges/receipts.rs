//! A sound caller is served whatever has become of the group whose receipt it presents, and whatever others present.

use rightlink_wire::Receipt;

use super::*;

impl Cluster {
    /// Returns a cluster whose first three leaves are in the first, the second and the third group.
    fn with_a_leaf_in_each_group() -> Result<Cluster> {
        let mut cluster = Cluster::with_leaves(16)?;
        cluster.move_leaves([1], FIRST_GROUP, SECOND_GROUP)?;
        cluster.move_leaves([2], FIRST_GROUP, THIRD_GROUP)?;
        Ok(cluster)
    }

    fn receipt_for_a_write(&mut self, leaf: usize) -> Result<Receipt> {
        let client = self.world.add_client(ClientKind::Smart(self.world.machines()));
        let put = self.overwrite(leaf);
        Ok(self.world.call(client, put, SECOND)?.receipt.expect("the write was served"))
    }

    /// Sends the third group's leader a lookup that presents this receipt.
    fn present_to_third_group(&mut self, receipt: Receipt) -> Ticket {
        let client = self.world.add_client(ClientKind::Simple(self.members(THIRD_GROUP).0));
        self.world.present(client, receipt);
        self.world.submit(client, self.get(2), 3 * SECOND)
    }

    #[track_caller]
    fn assert_served(&mut self, ticket: Ticket) -> Result {
        let ended = self.world.wait(ticket)?;
        assert!(ended.result.is_ok() && ended.took < 600 * MS, "{ended:?}");
        self.world.check_history()
    }
}

#[test]
fn a_receipt_for_an_entry_that_is_yet_to_come_refuses_nobody_once_that_has_come() -> Result {
    let mut cluster = Cluster::with_a_leaf_in_each_group()?;
    // An invented receipt may raise the alarm.
    cluster.world.exceed_fault_model();
    let given = cluster.receipt_for_a_write(0)?;
    let invented = cluster.present_to_third_group(Receipt { index: given.log_index() + 5, ..given });
    cluster.world.wait(invented)?;

    (0..5).try_for_each(|_| cluster.receipt_for_a_write(0).map(drop))?;
    let later = cluster.receipt_for_a_write(0)?;
    let sound = cluster.present_to_third_group(later);
    cluster.assert_served(sound)
}

#[test]
fn a_receipt_for_an_entry_from_before_its_term_refuses_nobody_who_was_served_in_that_term() -> Result {
    let mut cluster = Cluster::with_a_leaf_in_each_group()?;
    let elect = |cluster: &mut Cluster| {
        let leader = cluster.members(FIRST_GROUP).0;
        cluster.world.inject(Fault::Pause(leader))?;
        cluster.world.run_for(3 * SECOND)?;
        cluster.world.inject(Fault::Resume(leader))?;
        cluster.world.run_for(3 * SECOND)
    };
    elect(&mut cluster)?;
    let given = cluster.receipt_for_a_write(0)?;
    elect(&mut cluster)?;
    let invented = cluster.present_to_third_group(Receipt { index: 1, ..given });
    cluster.world.wait(invented)?;

    let sound = cluster.present_to_third_group(given);
    cluster.assert_served(sound)
}

#[test]
fn an_invented_receipt_of_the_present_term_is_refused_and_raises_no_alarm() -> Result {
    let mut cluster = Cluster::with_a_leaf_in_each_group()?;
    let given = cluster.receipt_for_a_write(2)?;
    let invented = cluster.present_to_third_group(Receipt { index: 1 << 40, ..given });
    assert!(cluster.world.wait(invented)?.result.is_err());
    // The world fails at any alarm, since nothing has been rolled back.
    cluster.world.run_for(SECOND)
}

#[test]
fn an_invented_recovery_is_refused_and_raises_no_alarm() -> Result {
    let mut cluster = Cluster::with_a_leaf_in_each_group()?;
    // The world would take the refusal for a fault.
    cluster.world.exceed_fault_model();
    let given = cluster.receipt_for_a_write(2)?;
    for _ in 0..30 {
        let invented = cluster.present_to_third_group(Receipt { recovery: 1, ..given });
        assert!(cluster.world.wait(invented)?.result.is_err());
        cluster.world.run_for(100 * MS)?;
        let leader = cluster.members(THIRD_GROUP).0;
        assert_eq!(cluster.world.machine(leader).unwrap().status().ext.alarms, Default::default());
    }
    Ok(())
}

#[test]
fn a_dead_groups_receipt_does_not_stop_a_group_that_keeps_taking_leaves() -> Result {
    let mut cluster = Cluster::with_a_leaf_in_each_group()?;
    let receipt = cluster.receipt_for_a_write(1)?;
    (4..=6).try_for_each(|machine| cluster.world.inject(Fault::Pause(MachineId(machine))))?;
    let sound = cluster.present_to_third_group(receipt);
    for leaf in 3..16 {
        cluster.wish_move(leaf, FIRST_GROUP, THIRD_GROUP)?;
        cluster.world.run_for(100 * MS)?;
    }
    cluster.assert_served(sound)
}

#[test]
fn many_invented_receipts_of_a_dead_group_do_not_stop_another_caller() -> Result {
    let mut cluster = Cluster::with_a_leaf_in_each_group()?;
    let receipt = cluster.receipt_for_a_write(0)?;
    cluster.kill(&[MachineId(5), MachineId(6)])?;
    for hash in 0..300 {
        cluster.present_to_third_group(Receipt { group: SECOND_GROUP, hash, ..receipt });
    }
    cluster.world.run_for(50 * MS)?;
    let sound = cluster.present_to_third_group(receipt);
    cluster.assert_served(sound)
}

/// Bug 301. Questions to a hung group stay open, and these are more than a replica has places for.
#[test]
fn invented_receipts_of_a_hung_group_do_not_make_another_caller_wait() -> Result {
    let mut cluster = Cluster::with_a_leaf_in_each_group()?;
    let receipt = cluster.receipt_for_a_write(0)?;
    (4..=6).try_for_each(|machine| cluster.world.inject(Fault::Pause(MachineId(machine))))?;
    for hash in 0..1100 {
        cluster.present_to_third_group(Receipt { group: SECOND_GROUP, hash, ..receipt });
    }
    cluster.world.run_for(50 * MS)?;
    let sound = cluster.present_to_third_group(receipt);
    let ended = cluster.world.wait(sound)?;
    assert!(ended.result.is_ok() && ended.took < 100 * MS, "{ended:?}");
    Ok(())
}
