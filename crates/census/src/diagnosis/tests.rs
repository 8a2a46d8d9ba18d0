//! Made-up censuses, and what is said of them.

use rightlink_protocol::admin::MachineStatusExt;
use rightlink_protocol::admin::{Coverage, Position, ProofStatus, ReplicaStatus};
use rightlink_protocol::roster::ElectorId;
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::{ClusterId, Index, Start, Term};
use rightlink_tree::{Fences, GroupId, Level};

use super::*;

const MEMBERS: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];

fn up(machine: MachineId, proof: ProofStatus, serving: bool) -> Presence {
    let mut served = Coverage::default();
    served.insert(&Fences::all());
    let replica = ReplicaStatus {
        group: GroupId(1),
        term: Term(1),
        leader: None,
        hears_leader: serving,
        serving,
        proof,
        is_forgetful: false,
        has_forked_mate: false,
        silent_voters: Some(Vec::new()),
        holds_tokens_of: Vec::new(),
        token_holder: None,
        voters: MEMBERS.into(),
        learners: vec![],
        applied: Index(1),
        applied_term: Term(1),
        last_logged: Default::default(),
        ending: None,
        nodes: vec![1],
        records: 0,
        bytes: 0,
        unposted: 0,
        handoffs: 0,
        oldest_handoff: None,
        served,
        leaving: Coverage::default(),
        has_unapplied: false,
        is_far_behind: false,
        damaged_pages: 0,
        unreadable: None,
        load: 0,
        repair: Default::default(),
        ext: Default::default(),
    };
    Presence::Up(Box::new(MachineStatus {
        busy: 0.0,
        handicap: 1.0,
        machine,
        start: Start(0),
        roster_edition: 1,
        recoveries: Default::default(),
        replicas: vec![replica],
        lacks_roster_proof: false,
        unheard: Vec::new(),
        unsalvaged: Vec::new(),
        root_level: Level::LEAF,
        runs: 0,
        cache_bytes: 0,
        metadata: Default::default(),
        twins: Vec::new(),
        disk_full: false,
        disk_slow: false,
        condition: Default::default(),
        probation: None,
        sync_wait: Default::default(),
        damaged_pages: 0,
        unreachable_groups: Vec::new(),
        time_of_day: Default::default(),
        watermark: Default::default(),
        clock: None,
        expiry_stopped: false,
        free_bytes: None,
        file_trouble: Default::default(),
        counters: Default::default(),
        traffic: Default::default(),
        ext: MachineStatusExt { elector: Some(ElectorId(Start(0))), ..Default::default() },
    }))
}

/// One group of three. A machine without a proof is down, and the first leads if `serving`.
fn census(proofs: [Option<ProofStatus>; 3], serving: bool) -> Census {
    let applicant =
        |id: MachineId| Applicant { address: format!("{id}:1").into(), zone: String::new(), start: Start(0) };
    let mut roster = Roster::found(ClusterId(1), Default::default(), &MEMBERS.map(applicant));
    roster.groups.retain(|&group, _| group == GroupId(1));
    let presence = |(id, proof): (MachineId, Option<_>)| {
        (id, proof.map_or(Presence::Down, |proof| up(id, proof, serving && id == MEMBERS[0])))
    };
    let mut machines: BTreeMap<_, _> = MEMBERS.into_iter().zip(proofs).map(presence).collect();
    for presence in machines.values_mut() {
        if let Presence::Up(status) = presence {
            status.replicas[0].hears_leader = serving;
        }
    }
    Census::new(roster, machines)
}

fn diagnose(proofs: [Option<ProofStatus>; 3], serving: bool) -> String {
    problems(&census(proofs, serving)).join("\n")
}

/// A healthy group, whose replicas have applied so many entries and hold so many MiB.
fn progress(replicas: [(u64, u64); 3]) -> Census {
    let mut census = census([PROVEN, PROVEN, PROVEN], true);
    for (presence, (applied, mebibytes)) in census.machines.values_mut().zip(replicas) {
        let Presence::Up(status) = presence else { unreachable!("all are up") };
        (status.replicas[0].applied, status.replicas[0].bytes) = (Index(applied), mebibytes << 20);
    }
    census
}

/// Whether the group counts as under-replicated after two looks, and what is said.
fn judge(first: [(u64, u64); 3], second: [(u64, u64); 3]) -> (bool, String) {
    let census = progress(second).after(&progress(first));
    (census.groups()[0].is_under_replicated(), problems(&census).join("\n"))
}

fn awaiting_third(forgetful: bool) -> Option<ProofStatus> {
    Some(ProofStatus::AwaitingWord { from: vec![MEMBERS[2]], forgetful })
}

const PROVEN: Option<ProofStatus> = Some(ProofStatus::Proven);

#[test]
fn a_healthy_cluster_has_no_problems() {
    assert_eq!(diagnose([PROVEN, PROVEN, PROVEN], true), "");
}

#[test]
fn a_lost_majority_names_the_machines_to_bring_back() {
    let text = diagnose([PROVEN, None, None], false);
    let (first, last_resort) = text.split_once("If no more can be brought back").expect(&text);
    assert!(
        first.contains("1 of 3 replicas. Bring back m2:1 and m3:1.") && !first.contains("vouch"),
        "{text}"
    );
    assert!(last_resort.contains("`rightlink fork m1:1 --cluster-id 0000000000000001 --yes`"), "{text}");
    assert!(!text.contains("vouch"), "{text}");
}

/// Bug 848.
#[test]
fn a_word_for_the_two_that_stay_will_do_while_two_other_voters_change_places() {
    use rightlink_protocol::base::raft::Exchange;

    let (leaver, newcomer) = (MEMBERS[2], MachineId(4));
    for exchange in [Some(Exchange { leaver, newcomer }), None] {
        let mut census = census([awaiting_third(false), awaiting_third(false), None], false);
        for presence in census.machines.values_mut() {
            if let Presence::Up(status) = presence {
                status.replicas[0].voters.push(newcomer);
                status.replicas[0].ext.exchange = exchange;
            }
        }
        let advice = advice(&census);
        let vouches = advice.contains(&Advice::Vouch { machines: MEMBERS[..2].into() });
        let accepts_loss = advice.iter().any(|advice| matches!(advice, Advice::AcceptLoss { .. }));
        assert_eq!((vouches, accepts_loss), (exchange.is_some(), exchange.is_none()), "{advice:?}");
    }
}

#[test]
fn after_a_power_cut_the_operator_is_given_the_command() {
    let text = diagnose([awaiting_third(false), awaiting_third(false), None], false);
    assert!(
        text.contains("give your word: `rightlink vouch m1:1 m2:1 --cluster-id 0000000000000001`"),
        "{text}"
    );
}

/// The machine that was vouched for has the older log, and cannot catch up until the other counts too.
#[test]
fn a_command_that_was_run_for_one_machine_of_two_is_given_again_for_the_other() {
    let text = diagnose([Some(ProofStatus::CatchingUp), awaiting_third(false), None], false);
    assert!(text.contains("give your word: `rightlink vouch m2:1"), "{text}");
}

#[test]
fn vouching_for_a_forgetful_disk_comes_with_a_warning() {
    let text = diagnose([PROVEN, awaiting_third(true), None], false);
    assert!(
        text.contains("acknowledged writes may be gone")
            && text.contains(
                "`rightlink vouch --accept-loss 1 m1:1 m2:1 --stopped m3:1 --cluster-id 0000000000000001`"
            ),
        "{text}"
    );
}

#[test]
fn nobody_is_asked_to_vouch_while_the_witnesses_are_up() {
    let text = diagnose([awaiting_third(false), awaiting_third(false), PROVEN], false);
    assert!(!text.contains("vouch"), "{text}");
}

#[test]
fn a_replica_that_votes_but_is_far_behind_is_named_and_its_group_counts_as_short() {
    let (is_short, text) =
        judge([(3000, 2000), (3000, 2000), (1000, 900)], [(3100, 2050), (3100, 2050), (1100, 924)]);
    let said = "m3:1 is behind the other replicas of 1 group (1), by 2,000 log entries and about 1.10 GiB.";
    assert!(is_short && text.starts_with(said), "{text}");
}

#[test]
fn a_laggard_is_found_though_retention_keeps_all_replicas_the_same_size() {
    let (is_short, text) = judge([(9000, 50), (9000, 50), (1000, 50)], [(9500, 50), (9500, 50), (1200, 50)]);
    assert!(is_short && text.contains("by 8,300 log entries. "), "{text}");
}

#[test]
fn a_replica_that_only_answered_earlier_than_its_mates_is_not_behind() {
    let answered_early =
        judge([(9000, 900), (9000, 900), (1000, 100)], [(18_000, 1800), (18_000, 1800), (10_000, 1000)]);
    assert_eq!(answered_early, (false, String::new()));
}

#[test]
fn the_usual_lag_of_a_follower_and_a_wrong_estimate_of_size_are_no_trouble() {
    for replicas in [[(900, 90), (900, 90), (800, 80)], [(900, 90), (900, 10), (900, 200)]] {
        assert_eq!(judge(replicas, replicas), (false, String::new()));
    }
}

/// Looks for as long as `status` would, at a group whose leader serves these ranges at each look. Returns what is said.
fn confirm(served_at: impl Fn(u8) -> Vec<Fences>) -> String {
    confirm_during(|_| None, served_at)
}

/// Likewise, where the leader has also let go of some keys at each look.
fn confirm_during(
    leaving_at: impl Fn(u8) -> Option<Fences>,
    served_at: impl Fn(u8) -> Vec<Fences>,
) -> String {
    let look = |number| {
        let Census { roster, mut machines, .. } = census([PROVEN, PROVEN, PROVEN], true);
        let Some(Presence::Up(leader)) = machines.get_mut(&MEMBERS[0]) else { unreachable!("all are up") };
        leader.replicas[0].served = Coverage::default();
        served_at(number).iter().for_each(|range| leader.replicas[0].served.insert(range));
        leaving_at(number).iter().for_each(|range| leader.replicas[0].leaving.insert(range));
        Census::new(roster, machines)
    };
    let mut census = look(0);
    while census.needs_another_look() {
        census = look(census.looks() as u8).after(&census);
    }
    problems(&census).join("\n")
}

/// All keys, but for those that begin with one of these bytes, which must ascend.
fn all_but(gaps: impl IntoIterator<Item = u8>) -> Vec<Fences> {
    let mut ranges = vec![Fences::all()];
    for gap in gaps {
        let last = ranges.pop().expect("there is a range");
        ranges.extend(last.without(&Fences::new(&[gap], Some(&[gap + 1]))));
    }
    ranges
}

/// Ten ranges that are between two groups at one look, and have arrived by the next.
fn moving_at(look: u8) -> impl Iterator<Item = u8> {
    (0..10).map(move |number| 10 + 20 * (look % 12) + 2 * number)
}

#[test]
fn ranges_that_are_moving_at_every_look_are_no_problem() {
    assert_eq!(confirm(|look| all_but(moving_at(look))), "");
}

#[test]
fn a_lasting_gap_or_overlap_is_found_among_ranges_that_are_moving() {
    let gap = confirm(|look| all_but([3].into_iter().chain(moving_at(look))));
    let overlap = confirm(|look| [all_but(moving_at(look)), vec![Fences::new(&[3], Some(&[4]))]].concat());
    assert!(
        gap.starts_with("The groups do not serve every key exactly once") && gap.lines().count() == 1,
        "{gap}"
    );
    assert_eq!(overlap, gap);
}

#[test]
fn a_leaf_that_is_caught_moving_at_a_dozen_looks_in_a_row_is_no_problem() {
    let counted_twice = || vec![Fences::all(), Fences::new(&[3], Some(&[4]))];
    let served_at = |look| match look {
        12.. => vec![Fences::all()],
        _ if look % 2 == 0 => counted_twice(),
        _ => all_but([3]),
    };
    assert_eq!(confirm(served_at), "");
}

/// The fence between the two runs is off balance at every look, first one way and then the other.
#[test]
fn neighbouring_runs_that_move_one_after_the_other_are_no_problem_and_hide_no_gap() {
    let moving = |look| if look < 8 { 20 } else { 21 };
    let leaving_at = |look| Some(Fences::new(&[moving(look)], Some(&[moving(look) + 1])));
    assert_eq!(confirm_during(leaving_at, |look| all_but([moving(look)])), "");
    let said = confirm_during(leaving_at, |look| all_but([19, moving(look)]));
    assert!(said.starts_with("The groups do not serve every key exactly once"), "{said}");
}

#[test]
fn an_election_is_reported_only_if_the_look_before_saw_it_too() {
    let look = |serving| census([PROVEN, PROVEN, PROVEN], serving);
    assert!(look(false).after(&look(true)).needs_another_look());
    assert!(!look(false).after(&look(false)).needs_another_look());
}

#[test]
fn survivors_without_a_quorum_are_told_to_fork_and_a_lone_one_to_add_spares() {
    let alone = diagnose([PROVEN, None, None], false);
    assert!(alone.contains("`rightlink fork m1:1 --cluster-id 0000000000000001 --yes`"), "{alone}");
    assert!(alone.contains("two spares") && !alone.contains("--accept-loss"), "{alone}");
    let pair = diagnose([PROVEN, awaiting_third(true), None], false);
    assert!(pair.contains("--accept-loss") && !pair.contains("fork"), "{pair}");
}

#[test]
fn a_zone_that_holds_a_majority_is_named() {
    let said = |zones: [&str; 3]| {
        let mut census = census([PROVEN, PROVEN, PROVEN], true);
        census.roster.machines.values_mut().zip(zones).for_each(|(entry, zone)| entry.zone = zone.into());
        super::notes(&census).join("\n")
    };
    assert!(said(["east", "west", "west"]).contains("The loss of zone west would stop 1 group (1)"));
    assert!(!said(["east", "west", "north"]).contains("The loss of zone"));
}

#[test]
fn a_host_that_holds_a_majority_is_named_unless_it_is_the_only_one() {
    let said = |addresses: [&str; 3]| {
        let mut census = census([PROVEN, PROVEN, PROVEN], true);
        census.roster.machines.values_mut().zip(addresses).for_each(|(entry, at)| entry.address = at.into());
        super::notes(&census).join("\n")
    };
    assert!(said(["a:1", "b:1", "b:2"]).contains("The loss of host b would stop 1 group (1)"));
    for addresses in [["a:1", "b:1", "c:1"], ["a:1", "a:2", "a:3"]] {
        assert!(!said(addresses).contains("The loss of"));
    }
}

#[test]
fn a_group_with_fewer_than_three_voters_is_a_problem_although_all_its_members_are_sound() {
    for (voters, said) in [(1, "On one disk only: 1 group (1)"), (2, "Serving with a replica missing")] {
        let mut census = census([PROVEN, PROVEN, PROVEN], true);
        census.roster.groups.values_mut().for_each(|entry| entry.members = MEMBERS[..voters].into());
        for presence in census.machines.values_mut() {
            let Presence::Up(status) = presence else { unreachable!("all are up") };
            status.replicas[0].voters.truncate(voters);
        }
        let text = problems(&census).join("\n");
        assert!(census.groups()[0].is_under_replicated() && text.starts_with(said), "{text}");
    }
}

/// The roster may come from a drained machine, which runs on for the sake of a replica.
#[test]
fn no_command_is_given_when_no_member_is_up_to_run_it() {
    let text = diagnose([None, None, None], false);
    assert!(text.contains("No answer from") && !text.contains("--accept-loss"), "{text}");
}

#[test]
fn the_operator_chooses_between_two_histories_unless_one_is_kept_already() {
    for (proof, commands) in [(ProofStatus::MayBeImage, 2), (ProofStatus::Forked, 1)] {
        let emptied = ProofStatus::MajorityForgot { forgetful: true };
        let mut census = census([PROVEN, Some(proof), Some(emptied)], false);
        for machine in &MEMBERS[..2] {
            let Some(Presence::Up(status)) = census.machines.get_mut(machine) else { unreachable!() };
            status.unsalvaged.push(GroupId(1));
        }
        let text = problems(&Census::new(census.roster, census.machines)).join("\n");
        assert_eq!(text.matches("rightlink remains").count(), commands, "{text}");
        assert!(!text.contains("rightlink vouch"), "{text}");
    }
}

#[test]
fn pages_that_a_slow_disk_has_not_read_are_not_called_damaged() {
    let said = |disk_slow: bool, symptom: Option<Symptom>| {
        let mut census = census([PROVEN, PROVEN, PROVEN], true);
        let Some(Presence::Up(status)) = census.machines.get_mut(&MEMBERS[2]) else { unreachable!() };
        (status.damaged_pages, status.disk_slow) = (33, disk_slow);
        status.probation = symptom.map(|symptom| (symptom, Default::default()));
        problems(&census).join("\n")
    };
    for text in [said(true, None), said(false, Some(Symptom::SlowDisk))] {
        assert!(text.contains("unable to read 33 pages") && !text.contains("damaged"), "{text}");
    }
    for text in [said(false, None), said(false, Some(Symptom::FailingReads))] {
        assert!(text.contains("33 damaged pages"), "{text}");
    }
}

#[test]
fn a_slow_machine_is_not_to_be_stopped_while_it_keeps_what_is_left_of_a_lost_group() {
    let said = |keeps_remains: bool| {
        let look = || {
            let mut census = census([PROVEN, PROVEN, PROVEN], true);
            let Some(Presence::Up(status)) = census.machines.get_mut(&MEMBERS[2]) else { unreachable!() };
            status.disk_slow = true;
            status.unsalvaged.extend(keeps_remains.then_some(GroupId(2)));
            Census::new(census.roster, census.machines)
        };
        problems(&(0..30).fold(look(), |earlier, _| look().after(&earlier))).join("\n")
    };
    let (usual, keeping) = (said(false), said(true));
    assert!(usual.contains("stop that machine"), "{usual}");
    assert!(keeping.contains("Leave it running") && !keeping.contains("stop that machine"), "{keeping}");
}

/// The first machine waits for the third, which answers here. All are in term 1 and have its first entry, until `edit`.
fn beside_third(edit: impl Fn(&mut MachineStatus)) -> Vec<Advice> {
    let mut census = census([awaiting_third(false), PROVEN, PROVEN], false);
    for presence in census.machines.values_mut() {
        let Presence::Up(status) = presence else { unreachable!("all are up") };
        status.replicas[0].last_logged = Position { term: Term(1), index: Index(1) };
        if status.machine == MEMBERS[2] {
            edit(status);
        }
    }
    advice(&census)
}

#[test]
fn a_word_is_asked_for_beside_a_cut_off_or_hung_voter_unless_it_knows_what_a_majority_must_have_had() {
    let troubles: [fn(&mut MachineStatus); 2] = [
        |third| third.replicas[0].silent_voters = Some(MEMBERS[..2].into()),
        |third| third.sync_wait = std::time::Duration::from_secs(3),
    ];
    // Its term, whether it leads, its last entry's term and index, what it has applied, and whether that shows a loss.
    let answers = [
        (1, true, 1, 1, 1, false),
        (1, true, 1, 2, 1, false),
        (2, false, 1, 1, 1, false),
        (1, true, 1, 3, 2, true),
        (2, true, 1, 1, 1, true),
        (2, false, 2, 2, 1, true),
    ];
    for trouble in troubles {
        for answer @ (term, leads, last_term, last, applied, shows_loss) in answers {
            let advice = beside_third(|third| {
                trouble(third);
                let replica = &mut third.replicas[0];
                (replica.term, replica.leader) = (Term(term), leads.then_some(MEMBERS[2]));
                replica.last_logged = Position { term: Term(last_term), index: Index(last) };
                (replica.applied, replica.has_unapplied) = (Index(applied), last > applied);
            });
            let word = (!shows_loss).then(|| Advice::Vouch { machines: vec![MEMBERS[0]] });
            assert_eq!(advice, Vec::from_iter(word), "{answer:?}");
        }
    }
}

#[test]
fn a_voter_that_has_only_just_started_is_not_taken_to_be_cut_off() {
    let mut census = census([awaiting_third(false), PROVEN, PROVEN], false);
    for presence in census.machines.values_mut() {
        let Presence::Up(status) = presence else { unreachable!("all are up") };
        status.replicas[0].silent_voters = (status.machine != MEMBERS[2]).then(|| vec![MEMBERS[2]]);
    }
    assert_eq!(advice(&census), []);
}

#[test]
fn groups_that_have_stopped_for_one_cause_share_a_line() {
    let Census { mut roster, mut machines, .. } = census([PROVEN, None, None], false);
    let Some(Presence::Up(status)) = machines.get_mut(&MEMBERS[0]) else { unreachable!("it is up") };
    let first = status.replicas.remove(0);
    for number in 1..=24 {
        let mut replica = ReplicaStatus { group: GroupId(number.into()), ..first.clone() };
        (replica.repair.stranded, replica.repair.stranded_runs) =
            (vec![Fences::new(&[number], Some(&[number + 1]))], 1);
        replica.voters.truncate(if number == 24 { 2 } else { 3 });
        roster.groups.insert(replica.group, roster.groups[&GroupId(1)].clone());
        status.replicas.push(replica);
    }
    let problems = problems(&Census::new(roster, machines));
    let keys = |low, high| rightlink_client::ScanKey::show_range(&Fences::new(&[low], Some(&[high])));
    let shared = "23 groups (1, 2, 3, 4, 5, 6, 7, 8 and 15 more) are not serving, so requests for their keys are refused. \
                  Each has 1 of 3 replicas. Bring back m2:1 and m3:1.";
    let own = "Group 24 is not serving, so requests for its keys are refused. It has 1 of 2 replicas. Bring back m2:1.";
    assert_eq!(
        problems[1..3],
        [format!("{shared} Their keys: {}.", keys(1, 24)), format!("{own} Its keys: {}.", keys(24, 25))]
    );
}

/// Bug 514.
#[test]
fn a_copy_that_fetches_changed_leaves_again_is_not_called_complete() {
    for (fetched, said) in [(8, "8.00 MiB of 32.00 MiB copied"), (40, "40.00 MiB of 64.00 MiB copied")] {
        let mut census = progress([(9, 32), (9, 32), (0, 0)]);
        let entry = census.roster.groups.get_mut(&GroupId(1)).unwrap();
        entry.reseating.get_or_insert_default().arriving.push(MEMBERS[2]);
        let Some(Presence::Up(newcomer)) = census.machines.get_mut(&MEMBERS[2]) else { unreachable!() };
        newcomer.replicas[0].repair.fetched_bytes = fetched << 20;
        let lines = activities(&census).join("\n");
        assert!(lines.contains(said), "{lines}");
    }
}

#[test]
fn a_load_that_two_machines_could_not_carry_is_noted() {
    let notes_at = |percents: [u8; 3], zones: [&str; 3]| {
        let mut census = census([PROVEN, PROVEN, PROVEN], true);
        for (presence, percent) in census.machines.values_mut().zip(percents) {
            let Presence::Up(status) = presence else { unreachable!("all are up") };
            status.ext.utilization_percent = percent;
        }
        census.roster.machines.values_mut().zip(zones).for_each(|(entry, zone)| entry.zone = zone.into());
        notes(&census).join("\n")
    };
    assert!(!notes_at([99, 70, 70], ["a", "b", "c"]).contains("no room"));
    let said = notes_at([85, 85, 85], ["a", "b", "c"]);
    assert!(said.contains("no room for the loss of a zone") && said.contains("85% utilized"), "{said}");
    assert!(notes_at([85, 85, 85], [""; 3]).contains("no room for the loss of a machine"));
}

#[test]
fn the_room_that_a_drain_needs_is_that_of_the_compressed_pages() {
    let mut census = progress([(1, 1000); 3]);
    let (group, spare) = (GroupId(1), MachineId(4));
    census.roster.machines.insert(spare, census.roster.machines[&MEMBERS[0]].clone());
    census.roster.machines.get_mut(&spare).unwrap().address = "spare:1".into();
    let mut after = census.roster.clone();
    after.groups.get_mut(&group).unwrap().members[2] = spare;
    assert_eq!(crate::Forecast::new(&census, &after).disk_bytes_gained(spare), 1000 << 20);
    census.roster.groups.get_mut(&group).unwrap().ext.size.disk = 100 << 20;
    assert_eq!(crate::Forecast::new(&census, &after).disk_bytes_gained(spare), 100 << 20);
}
