//! The audit trail. In every other test too, the world checks that no act succeeds before its entry is on disk.

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::audit::{Act, Announcement, without_repeats};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Format, Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Finalizer, Injury, Party, Setup, World};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, SessionId, Write, WriteId};

const SECOND: Duration = Duration::from_secs(1);
const SETTING: Setting = Setting::RepairAfter(Duration::from_secs(77));
const M1: MachineId = MachineId(1);

fn serving(setup: Setup) -> Result<World, Violation> {
    let mut world = World::new(setup);
    world.await_groups().map(|()| world)
}

/// Returns the acts that `rightlink audit` would list.
fn acts(world: &World) -> Vec<Act> {
    let machines = world.machines().into_iter().filter_map(|id| world.machine(id));
    let entries = machines.flat_map(|machine| machine.audit_trail().cloned()).collect();
    without_repeats(entries).into_iter().map(|entry| entry.act).collect()
}

fn write(
    world: &mut World,
    through: MachineId,
    id: Option<WriteId>,
    write: Write,
) -> Result<Option<Outcome>, Violation> {
    let client = world.add_client(ClientKind::Simple(through));
    Ok(world.call(client, Op::Write { id, write }, 5 * SECOND)?.result.ok())
}

#[test]
fn a_delete_in_many_steps_each_sent_to_two_machines_is_one_act() -> Result<(), Violation> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let limits = Limits { leaves_a_clear: 2, ..Limits::default() };
    let mut world = serving(Setup { machines: 12, settings, limits, ..Setup::default() })?;
    for key in 10..50 {
        write(&mut world, M1, None, Write::Put { key: format!("k{key}").into(), value: "v".into() })?;
    }
    let stamp = world.machine(M1).unwrap().status().clock.unwrap();
    let (mut next, mut number) = (Some("k".into()), 0);
    while let Some(from) = next.take() {
        number += 1;
        let id = Some(WriteId { session: SessionId(7), number, stamp, settled_below: 0 });
        let step = Write::Clear { from, to: None };
        for through in [0, 7].map(|offset| MachineId((5 * number as u32 + offset) % 12 + 1)) {
            let Some(Outcome::Cleared { cursor }) = write(&mut world, through, id, step.clone())? else {
                panic!("it failed")
            };
            next = cursor;
        }
    }
    world.settle()?;
    assert!(number > 2 && world.machine(M1).unwrap().audit_trail().count() > 1, "no repeat was made");
    assert_eq!(acts(&world), [Act::Erase(Fences::new(b"k", None))]);
    Ok(())
}

#[test]
fn an_entry_outlives_a_power_cut_and_every_disk_that_first_had_it() -> Result<(), Violation> {
    let mut world = serving(Setup::default())?;
    assert!(world.ask(M1, &AdminRequest::Set(SETTING))?.is_some());
    // The first restart finds the entry in the log, and the second in a checkpoint.
    for pause in [Duration::ZERO, 25 * SECOND] {
        world.run_for(pause)?;
        world.machines().into_iter().try_for_each(|id| world.inject(Fault::Crash(id, Crash::PowerCut)))?;
        world.heal();
        world.settle()?;
    }
    for id in world.machines() {
        let faults = [Fault::Crash(id, Crash::Kill), Fault::Injure(id, Injury::Wipe), Fault::Restart(id)];
        faults.into_iter().try_for_each(|fault| world.inject(fault))?;
        world.settle()?;
    }
    assert_eq!(acts(&world), [Act::Set(SETTING)]);
    Ok(())
}

#[test]
fn a_long_trail_outlives_disks_that_are_each_replaced_as_soon_as_all_is_well() -> Result<(), Violation> {
    for (machines, format) in [(3, Format::OLDEST_SERVED), (7, Format::NEWEST)] {
        let mut world = serving(Setup { machines, format, ..Setup::default() })?;
        let client = world.add_client(ClientKind::Simple(M1));
        for number in 0..600 {
            let [from, to] = ["a", "b"].map(|end| format!("{number:03}{}", end.repeat(1000)).into());
            world.call(
                client,
                Op::Write { id: None, write: Write::Clear { from, to: Some(to) } },
                5 * SECOND,
            )?;
        }
        world.run_for(10 * SECOND)?;
        let entries = |world: &World, id| world.machine(id).unwrap().audit_trail().count();
        let before = entries(&world, M1);
        assert!(before >= 600);
        for id in world.machines() {
            let faults = [Fault::Crash(id, Crash::Kill), Fault::Injure(id, Injury::Wipe), Fault::Restart(id)];
            faults.into_iter().try_for_each(|fault| world.inject(fault))?;
            let began = world.now();
            while world.demand_all_is_well().is_err() {
                world.run_for(SECOND / 50)?;
                assert!(world.now() - began < 60 * SECOND, "{id} does not get well");
            }
            assert_eq!(entries(&world, id), before, "{id} of {machines}");
        }
    }
    Ok(())
}

/// Only two machines have the entries. One loses its disk, and starts twice while the other is silent (bug 528).
#[test]
fn entries_outlive_a_disk_that_is_replaced_as_soon_as_its_machine_has_returned() -> Result<(), Violation> {
    for (machines, emptied) in [(3, 2), (12, 7), (12, 11)] {
        let (mut world, emptied) = (serving(Setup { machines, ..Setup::default() })?, MachineId(emptied));
        let (holder, all) = (MachineId(machines), world.machines());
        let others = Vec::from_iter(all.into_iter().filter(|&id| id != holder && id != emptied));
        others.iter().try_for_each(|&id| world.inject(Fault::Crash(id, Crash::Kill)))?;
        for command in 0..300 {
            let act =
                Announcement::IssueCertificate { name: format!("gate-{command}"), role: "x".repeat(1000) };
            assert!(world.ask(holder, &AdminRequest::Announce { command, act })?.is_some());
        }
        let replace = |world: &mut World, id| {
            let faults = [Fault::Crash(id, Crash::Kill), Fault::Injure(id, Injury::Wipe), Fault::Restart(id)];
            faults.into_iter().try_for_each(|fault| world.inject(fault))
        };
        world.inject(Fault::Pause(holder))?;
        replace(&mut world, emptied)?;
        others.iter().try_for_each(|&id| world.inject(Fault::Restart(id)))?;
        world.run_for(10 * SECOND)?;
        [Fault::Crash(emptied, Crash::Kill), Fault::Restart(emptied)]
            .into_iter()
            .try_for_each(|fault| world.inject(fault))?;
        world.run_for(10 * SECOND)?;
        world.inject(Fault::Resume(holder))?;
        let began = world.now();
        while world.demand_all_is_well().is_err() {
            world.run_for(SECOND / 50)?;
            assert!(world.now() - began < 60 * SECOND, "the cluster does not get well");
        }
        replace(&mut world, holder)?;
        world.settle()?;
        assert_eq!(acts(&world).len(), 300, "{emptied} of {machines}");
    }
    Ok(())
}

/// Says whether every machine's `/readyz` would succeed.
fn all_are_ready(world: &World) -> bool {
    world.machines().into_iter().all(|id| {
        world.machine(id).map(|machine| machine.status()).is_some_and(|status| {
            !status.ext.awaits_trail
                && !status.ext.owes_trail
                && status.replicas.iter().all(|replica| replica.unreadiness().is_none())
        })
    })
}

/// Only `holder` and `loser` have some entries. The latter suffers `injury` while the former is `away`, if it is. The former's
/// disk is replaced at the first moment at which every machine is ready. Returns how many entries are lost.
fn entries_lost(loser: MachineId, injury: Injury, away: Option<Fault>) -> Result<usize, Violation> {
    const ENTRIES: u64 = 300;
    let (mut world, holder) = (serving(Setup { machines: 12, ..Setup::default() })?, MachineId(12));
    let inject =
        |world: &mut World, faults: &[Fault]| faults.iter().try_for_each(|f| world.inject(f.clone()));
    let (pair, others) = world.machines().into_iter().partition(|id| [holder, loser].contains(id));
    let [pair, others] =
        [pair, others].map(|ids: Vec<_>| Vec::from_iter(ids.into_iter().map(Party::Machine)));
    world.run_for(SECOND)?;
    inject(&mut world, &[Fault::Backup(loser), Fault::Cut(pair, others)])?;
    for command in 0..ENTRIES {
        let act = Announcement::IssueCertificate { name: format!("gate-{command}"), role: "x".repeat(1000) };
        let request = AdminRequest::Announce { command, act };
        while world.ask(holder, &request)?.is_none() {}
    }
    inject(&mut world, &[Fault::Crash(loser, Crash::PowerCut), Fault::Injure(loser, injury)])?;
    inject(&mut world, &[Fault::Reconnect, Fault::Restart(loser)])?;
    if let Some(away) = away {
        world.inject(away)?;
        world.run_for(10 * SECOND)?;
        world.heal();
    }
    assert!(world.run_until(60 * SECOND, all_are_ready)?, "some machine does not get ready");
    inject(&mut world, &[Fault::Crash(holder, Crash::Kill), Fault::Injure(holder, Injury::Wipe)])?;
    world.inject(Fault::Restart(holder))?;
    world.settle()?;
    Ok(ENTRIES as usize - acts(&world).len())
}

/// The image does not know that it has lost entries, and their other holder need not be its partner.
#[test]
fn entries_outlive_a_rollback_and_then_the_disk_of_their_other_holder() -> Result<(), Violation> {
    let lost = [3, 7, 9].map(|loser| entries_lost(MachineId(loser), Injury::RestoreWithWatermark, None));
    assert_eq!(lost.into_iter().collect::<Result<Vec<_>, _>>()?, [0; 3]);
    Ok(())
}

/// A holder that has not been away passes nothing on, so it must be asked.
#[test]
fn a_machine_that_has_rebooted_owes_every_other_a_question_and_one_that_has_restarted_does_not()
-> Result<(), Violation> {
    let silent = MachineId(12);
    for (crash, expected) in [(Crash::Kill, vec![]), (Crash::PowerCut, vec![silent])] {
        let mut world = serving(Setup { machines: 12, ..Setup::default() })?;
        world.run_for(SECOND)?;
        world.inject(Fault::Pause(silent))?;
        let id = MachineId(7);
        [Fault::Crash(id, crash), Fault::Restart(id)]
            .into_iter()
            .try_for_each(|fault| world.inject(fault))?;
        world.run_for(10 * SECOND)?;
        let status = |world: &World| world.machine(id).unwrap().status().ext;
        assert_eq!((status(&world).awaits_trail, status(&world).trail_passed_over), (false, expected));
        world.inject(Fault::Resume(silent))?;
        assert!(world.run_until(10 * SECOND, |world| status(world).trail_passed_over.is_empty())?);
    }
    Ok(())
}

/// The machine with the new disk has passed the holder over, and cannot know at once that it is back.
#[test]
fn a_machine_that_returns_is_not_ready_while_it_has_the_only_copy_of_an_entry() -> Result<(), Violation> {
    let mut lost = Vec::new();
    for away in [Fault::Pause(MachineId(12)), Fault::Isolate(MachineId(12))] {
        for loser in [3, 7, 9] {
            lost.push(entries_lost(MachineId(loser), Injury::Wipe, Some(away.clone()))?);
        }
    }
    assert_eq!(lost, [0; 6]);
    Ok(())
}

#[test]
fn the_last_machine_takes_a_vouch_and_tells_the_others_when_they_return() -> Result<(), Violation> {
    let mut world = serving(Setup::default())?;
    [2, 3].into_iter().try_for_each(|id| world.inject(Fault::Crash(MachineId(id), Crash::Vanish)))?;
    assert!(world.ask(M1, &AdminRequest::Vouch)?.is_some());
    world.heal();
    world.settle()?;
    world.inject(Fault::Crash(M1, Crash::Kill))?;
    assert_eq!(acts(&world), [Act::Vouch("m1".into())]);
    Ok(())
}

#[test]
fn a_delete_needs_neither_the_rosters_group_nor_the_disk_of_the_machine_that_takes_it()
-> Result<(), Violation> {
    let mut world = serving(Setup { machines: 24, ..Setup::default() })?;
    let members = world.roster().members_of(FIRST_GROUP).to_vec();
    let bystander = MachineId(12);
    assert!(!members.contains(&bystander));
    for id in world.machines().into_iter().filter(|id| *id != bystander && !members[..2].contains(id)) {
        world.inject(Fault::Crash(id, Crash::Kill))?;
    }
    world.inject(Fault::Disk(bystander, DiskHealth::Hung))?;
    world.run_for(2 * SECOND)?;
    let outcome = write(&mut world, bystander, None, Write::Clear { from: "".into(), to: None })?;
    assert_eq!(outcome, Some(Outcome::Cleared { cursor: None }));
    assert_eq!(acts(&world), [Act::Erase(Fences::all())]);
    Ok(())
}

#[test]
fn an_upgrade_a_recovery_and_a_fork_are_one_act_each() -> Result<(), Violation> {
    let mut world = serving(Setup { machines: 9, format: Format::OLDEST_SERVED, ..Setup::default() })?;
    Finalizer::default().finish(&mut world)?;
    world.settle()?;
    for id in [0, 1].map(|seat| world.roster().members_of(FIRST_GROUP)[seat]) {
        world.inject(Fault::Crash(id, Crash::Kill))?;
    }
    world.run_for(2 * SECOND)?;
    let is_lost =
        |members: &[MachineId]| members.iter().filter(|&&id| world.machine(id).is_some()).count() < 2;
    let lost = Vec::from_iter(
        world.roster().groups.iter().filter(|(_, entry)| is_lost(&entry.members)).map(|(&id, _)| id),
    );
    let up = Vec::from_iter(world.machines().into_iter().filter(|&id| world.machine(id).is_some()));
    world.accept_loss(&lost, &up)?.unwrap();
    up[2..].iter().try_for_each(|&id| world.inject(Fault::Crash(id, Crash::Kill)))?;
    let from = world.roster().cluster;
    world.fork(&up[..2], 1)?.unwrap();
    let fork = Act::Fork { from, to: world.roster().cluster };
    assert_eq!(acts(&world)[..3], [Act::Upgrade(Format::NEWEST), Act::AcceptLoss(lost), fork]);
    Ok(())
}

#[test]
fn a_flood_of_notes_of_backups_makes_few_editions_of_the_roster() -> Result<(), Violation> {
    let mut world = serving(Setup::default())?;
    world.inject(Fault::WallClock(M1, 30_000_000))?;
    world.run_for(SECOND)?;
    let edition = world.roster().edition;
    for note in 0..300 {
        assert!(world.ask(MachineId(note % 3 + 1), &AdminRequest::NoteBackup(Duration::ZERO))?.is_some());
        world.run_for(Duration::from_millis(20))?;
    }
    assert_eq!(world.roster().edition - edition, 2, "one at once, and one after five seconds");
    Ok(())
}
