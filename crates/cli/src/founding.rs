//! Founding a cluster, for `init`, `local up` and `demo`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rightlink_census::Fleet;
use rightlink_census::fleet::for_each;
use rightlink_client::{ClusterAddress, Error};
use rightlink_protocol::ClusterId;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{Applicant, Roster, Settings};
use rightlink_wire::{Address, FailureKind};

use crate::failure::{Exit, Failure, Result, unexpected};
use crate::output::note;
use crate::wait;

/// A draft takes many syncs, so a slow disk gets so many timeouts for it.
const DRAFT_ATTEMPTS: u32 = 6;

/// A running member calls a missing mate within this time, even if its last call went unanswered.
pub const TIME_TO_BE_CALLED: Duration = Duration::from_secs(2);

/// The tree's shape, which is fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Shape {
    /// Split a leaf beyond this many records, to get a deep tree from little data [default: split by size]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(2..))]
    pub leaf_records: Option<u32>,
    /// Split an interior node beyond this many children [default: 512]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(4..=4096))]
    pub fanout: Option<u32>,
}

/// Returns the address to give to the users of a cluster. It has only a few of the machines, so that it can be pasted.
pub fn address_of(cluster: ClusterId, machines: &[impl AsRef<str>]) -> ClusterAddress {
    const HOSTS: usize = 5;
    let hosts = machines.iter().take(HOSTS).map(|machine| machine.as_ref().into()).collect();
    ClusterAddress { id: Some(cluster), hosts }
}

/// Founds a cluster on the fleet's machines, and on those that have asked to join them. It does not if one of them has been
/// called by, or has been a member of, a cluster that `may_take_from` rejects. They may have only just started, so they are
/// given `time_to_be_called`.
pub async fn found(
    fleet: &Fleet,
    shape: Shape,
    may_take_from: impl Fn(ClusterId) -> bool,
    time_to_be_called: Duration,
) -> Result<Roster> {
    let applicants = applicants(fleet).await?;
    let seeds = check_seeds(fleet, &applicants).await?;
    check_callers(fleet, &applicants, &may_take_from).await?;
    if !time_to_be_called.is_zero() {
        tokio::time::sleep(time_to_be_called).await;
        check_callers(fleet, &applicants, &may_take_from).await?;
    }
    if applicants.len() < 3 {
        note("warning: with fewer than three machines, the loss of one stops the cluster and may lose data.");
    }
    let usual = Settings::default();
    let leaf_records = shape.leaf_records.unwrap_or(usual.leaf_records);
    let settings = Settings { leaf_records, fanout: shape.fanout.unwrap_or(usual.fanout), ..usual };
    let roster = Roster::found(ClusterId(rand::random()), settings, &applicants);

    // No machine becomes a member until every one has a disk that would be believed after a power cut.
    let drafts = for_each(&applicants, |applicant| draft(fleet, &applicant.address, &roster)).await;
    drafts.into_iter().collect::<Result>()?;

    // Two operators who found at once both go to the same machine first, and it takes only one of them. That is the one
    // which the most name with `--join`. If the power then fails, the others enter only a cluster that their seeds are in.
    let mut founders: Vec<_> = applicants.iter().map(|applicant| &applicant.address).collect();
    founders.sort_by_key(|&founder| Reverse(seeds.get(founder)));
    let mut founders = founders.into_iter();
    if let Some(first) = founders.next() {
        enrol(fleet, first, &roster).await?;
    }
    for outcome in for_each(founders, |address| enrol(fleet, address, &roster)).await {
        outcome.map_err(|failure| {
            Exit::Unknown.because(format!(
                "{}\nThe cluster is founded, but not every machine has heard. Start the others with --join.",
                failure.message
            ))
        })?;
    }
    Ok(roster)
}

/// Returns the refusal to found a cluster on a machine that is in one.
pub fn is_founded(machine: &str, cluster: ClusterId) -> Failure {
    Exit::Refused.because(format!(
        "{machine} is already in cluster {cluster}, and a cluster is founded only once. Nothing was changed. To add a \
         machine, start it with --join {cluster}@{machine}."
    ))
}

/// Each machine is asked about itself: one that has restarted since it asked to join is a new applicant.
async fn applicants(fleet: &Fleet) -> Result<Vec<Applicant>> {
    let mut applicants = BTreeMap::new();
    let mut asked = BTreeSet::new();
    let mut next: BTreeSet<Address> = fleet.seeds().iter().cloned().collect();
    while !next.is_empty() {
        let replies = for_each(&next, |address| fleet.ask(address, AdminRequest::Roster)).await;
        let mut listed = BTreeSet::new();
        for (address, reply) in next.iter().zip(replies) {
            match reply {
                Ok(AdminReply::Waiting(waiting)) => {
                    listed.extend(waiting.iter().skip(1).map(|other| other.address.clone()));
                    applicants.extend(waiting.into_iter().take(1).map(|own| (own.address.clone(), own)));
                }
                Ok(AdminReply::Roster(roster)) => return Err(is_founded(address, roster.cluster)),
                Ok(_) => return Err(unexpected(address)),
                Err(error) if fleet.seeds().contains(address) => return Err(error.into()),
                Err(_) => {
                    note(format!("warning: {address} asked to join but does not answer. It may join later."))
                }
            }
        }
        asked.append(&mut next);
        next = &listed - &asked;
    }
    Ok(applicants.into_values().collect())
}

/// Fails unless every machine to which the founders' `--join` leads is a founder too. Returns how often each is named.
///
/// A seed that is silent may belong to a cluster that is down, of which the founder is a spare. One that is waiting may
/// have lost its disk. Its own seeds are asked in turn, since they may give the better reason.
async fn check_seeds(fleet: &Fleet, founders: &[Applicant]) -> Result<BTreeMap<Address, usize>> {
    let mut waiting: Vec<_> = founders.iter().map(|founder| founder.address.clone()).collect();
    let mut asked: BTreeSet<_> = waiting.iter().cloned().collect();
    let is_founder = |machine: &Applicant| founders.iter().any(|founder| founder.address == machine.address);
    let (mut left_out, mut times_named) = (None, BTreeMap::new());
    while !waiting.is_empty() {
        let replies = for_each(&waiting, |address| fleet.ask(address, AdminRequest::Seeds)).await;
        let mut named = Vec::new();
        for (address, reply) in waiting.iter().zip(replies) {
            let AdminReply::Seeds(seeds) = reply? else { return Err(unexpected(address)) };
            seeds.iter().for_each(|seed| *times_named.entry(seed.clone()).or_default() += 1);
            let new = seeds.into_iter().filter(|seed| asked.insert(seed.clone()));
            named.extend(new.map(|seed| (address, seed)));
        }
        let replies = for_each(&named, |(_, seed)| fleet.ask(seed, AdminRequest::Roster)).await;
        for ((address, seed), reply) in named.iter().zip(replies) {
            let problem = match reply {
                // A seed may be a founder under another name.
                Ok(AdminReply::Waiting(listed)) if listed.first().is_some_and(is_founder) => {
                    let times = times_named[seed];
                    *times_named.entry(listed[0].address.clone()).or_default() += times;
                    continue;
                }
                Ok(AdminReply::Waiting(_)) => {
                    left_out.get_or_insert(format!("the --join of {address} names {seed}"));
                    continue;
                }
                Ok(AdminReply::Roster(roster)) => format!("is in cluster {}.", roster.cluster),
                Ok(_) => return Err(unexpected(seed)),
                Err(error) => format!("has not said that it is in no cluster:\n{error}"),
            };
            return Err(Exit::Refused.because(format!(
                "the --join of {address} names {seed}, which {problem}\nNo cluster was founded, since {address} may \
                 be a spare of one that exists. If this is a new cluster, start all the machines of --join first, or \
                 restart {address} without naming that one."
            )));
        }
        waiting = named.into_iter().map(|(_, seed)| seed).collect();
    }
    left_out.map_or(Ok(times_named), |naming| {
        Err(Exit::Refused.because(format!(
            "{naming}, which is waiting too, but is not among the founders.\nNo cluster was founded, since it may be \
             a member of one that exists, and have lost its disk. If this is a new cluster, add it to --cluster."
        )))
    })
}

/// A cluster that calls a founder has had a member at that address, which the founder may still be, with its disk lost.
/// So has a cluster that the founder's own computer remembers.
async fn check_callers(
    fleet: &Fleet,
    founders: &[Applicant],
    may_take_from: impl Fn(ClusterId) -> bool,
) -> Result {
    let replies = for_each(founders, |founder| fleet.ask(&founder.address, AdminRequest::Callers)).await;
    for (Applicant { address, .. }, reply) in founders.iter().zip(replies) {
        let AdminReply::Callers(callers) = reply? else { return Err(unexpected(address)) };
        if let Some((caller, cluster)) = callers.iter().find(|(_, cluster)| !may_take_from(*cluster)) {
            let (sign, remedy) = if caller == address {
                let remedy =
                    "check its volume and its --dir, or start it with --join and another member's address";
                (format!("was in cluster {cluster} when it last ran on its computer"), remedy.to_owned())
            } else {
                let sign = format!("has been called by {caller}, which is in cluster {cluster}");
                (sign, format!("start it with --join {caller}"))
            };
            return Err(Exit::Refused.because(format!(
                "{address} {sign}.\nNo cluster was founded, since {address} may be a member that has lost its disk. If it \
                 is, {remedy}. If it is meant to leave for a new, empty cluster, run init with --take-from {cluster}."
            )));
        }
    }
    Ok(())
}

async fn draft(fleet: &Fleet, address: &Address, roster: &Roster) -> Result {
    let mut attempts = 1;
    loop {
        match fleet.ask(address, AdminRequest::Draft(Box::new(roster.clone()))).await {
            Ok(_) => return Ok(()),
            Err(Error::Unknown { .. }) if attempts < DRAFT_ATTEMPTS => attempts += 1,
            Err(error) => {
                return Err(Exit::Refused.because(format!(
                    "{address} could not be made ready, so no cluster was founded. Run the command again.\n{error}"
                )));
            }
        }
    }
}

/// Makes the machine a member. If that request fails, the machine may still have the roster from another founder, which
/// it had been asking to join. It is then asked for its roster until its answer is definite, or the time is up.
async fn enrol(fleet: &Fleet, address: &Address, roster: &Roster) -> Result {
    let Err(error) = fleet.ask(address, AdminRequest::Found(Box::new(roster.clone()))).await else {
        return Ok(());
    };
    let machines = roster.machines.len();
    let patience = match error {
        Error::Refused { kind: Some(FailureKind::Busy), .. } => wait::patience(machines),
        // A silent machine may be dead, so it gets only the time that the others' start may take from it.
        Error::Refused { kind: None, .. } | Error::Unknown { .. } => wait::crowding(machines),
        Error::Refused { .. } | Error::Invalid { .. } => Duration::ZERO,
    };
    let deadline = Instant::now() + patience;
    loop {
        // A connection that was made while the machine was waiting is refused for good, so each question has its own.
        let mut connection = fleet.connect(address);
        let (finding, may_change) = match connection.call(AdminRequest::Roster).await {
            Ok(AdminReply::Roster(held)) if held.cluster == roster.cluster => return Ok(()),
            Ok(AdminReply::Roster(held)) => (format!("it is in cluster {}", held.cluster), false),
            Ok(AdminReply::Waiting(_)) => ("it is in no cluster".to_owned(), true),
            Ok(_) => return Err(unexpected(address)),
            Err(Error::Refused { reason, kind: Some(FailureKind::Busy) }) => (reason, true),
            Err(Error::Refused { reason, kind: None }) => {
                (reason, !connection.is_port_closed() && connection.other_cluster().is_none())
            }
            Err(other) => (other.reason().to_owned(), false),
        };
        if !may_change || Instant::now() >= deadline {
            return Err(Failure::from(error).and(&format!("When {address} was last asked: {finding}.")));
        }
        wait::pause(machines).await;
    }
}

#[cfg(test)]
mod tests {
    use bytes::{Bytes, BytesMut};
    use rightlink_protocol::codec;
    use rightlink_wire::{Hello, MAX_CLIENT_FRAME, Outcome, Request, Response, frame};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const OURS: ClusterId = ClusterId(1);

    /// What a scripted machine does with one connection.
    enum Step {
        Busy,
        Silent,
        HangUp,
        MemberOf(ClusterId),
    }

    fn roster_of(cluster: ClusterId, address: &Address) -> Roster {
        let founder =
            Applicant { address: address.clone(), zone: String::new(), start: rightlink_protocol::Start(1) };
        Roster::found(cluster, Settings::default(), &[founder])
    }

    async fn next_frame(stream: &mut TcpStream) -> Bytes {
        let mut inbox = BytesMut::new();
        loop {
            if let Some(payload) = frame::split(&mut inbox, MAX_CLIENT_FRAME).unwrap() {
                return payload;
            }
            assert_ne!(stream.read_buf(&mut inbox).await.unwrap(), 0);
        }
    }

    /// Takes one connection for each step, and then closes the port.
    async fn play(listener: TcpListener, address: Address, script: Vec<Step>) {
        let mut ignored = Vec::new();
        for step in script {
            let (mut stream, _) = listener.accept().await.unwrap();
            let (cluster, outcome) = match step {
                Step::Silent => {
                    ignored.push(stream);
                    continue;
                }
                Step::HangUp => continue,
                Step::Busy => {
                    (None, Outcome::failed(FailureKind::Busy, "this machine has entered a cluster"))
                }
                Step::MemberOf(cluster) => {
                    let reply = AdminReply::Roster(Box::new(roster_of(cluster, &address)));
                    (Some(cluster.0), Outcome::Admin(codec::encode(&reply).into()))
                }
            };
            let (mut greeting, mut reply) = (Vec::new(), Vec::new());
            next_frame(&mut stream).await;
            Hello::of_machine(cluster).encode_frame(&mut greeting);
            stream.write_all(&greeting).await.unwrap();
            let request = Request::decode(next_frame(&mut stream).await).unwrap();
            Response::plain(request.id, outcome).encode_frame(&mut reply);
            stream.write_all(&reply).await.unwrap();
        }
    }

    /// Fails the test if the outcome takes as long as the patience for a busy machine.
    async fn enrol_with(script: Vec<Step>) -> Result {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address: Address = listener.local_addr().unwrap().to_string().into();
        tokio::spawn(play(listener, address.clone(), script));
        let fleet = Fleet::new(vec![address.clone()], Duration::from_secs(2), None);
        let roster = roster_of(OURS, &address);
        tokio::time::timeout(wait::patience(0), enrol(&fleet, &address, &roster)).await.unwrap()
    }

    /// Plays a waiting machine that a member of another cluster first calls a second after `started`.
    async fn wait_to_be_called(mut stream: TcpStream, address: Address, started: Instant) {
        let mut greeting = Vec::new();
        next_frame(&mut stream).await;
        Hello::of_machine(None).encode_frame(&mut greeting);
        stream.write_all(&greeting).await.unwrap();
        while stream.peek(&mut [0]).await.is_ok_and(|len| len > 0) {
            let request = Request::decode(next_frame(&mut stream).await).unwrap();
            let rightlink_wire::Op::Admin(asked) = &request.op else { continue };
            let (address, start) = (address.clone(), rightlink_protocol::Start(1));
            let reply = match codec::decode(asked).unwrap() {
                AdminRequest::Roster => {
                    AdminReply::Waiting(vec![Applicant { address, zone: String::new(), start }])
                }
                AdminRequest::Seeds => AdminReply::Seeds(Vec::new()),
                AdminRequest::Callers if started.elapsed().as_secs() == 0 => AdminReply::Callers(Vec::new()),
                AdminRequest::Callers => AdminReply::Callers(vec![("member:1".into(), ClusterId(2))]),
                _ => AdminReply::Done,
            };
            let mut out = Vec::new();
            Response::plain(request.id, Outcome::Admin(codec::encode(&reply).into())).encode_frame(&mut out);
            stream.write_all(&out).await.unwrap();
        }
    }

    #[tokio::test]
    async fn init_waits_for_the_call_of_a_member_that_has_not_dialled_yet() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address: Address = listener.local_addr().unwrap().to_string().into();
        let fleet = Fleet::new(vec![address.clone()], Duration::from_secs(60), None);
        let started = Instant::now();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(wait_to_be_called(stream, address.clone(), started));
            }
        });
        let failure = found(&fleet, Shape::default(), |_| false, TIME_TO_BE_CALLED).await.unwrap_err();
        assert!(failure.message.contains("has been called by member:1"), "{}", failure.message);
    }

    #[tokio::test]
    async fn a_founder_that_is_busy_entering_the_cluster_is_waited_for() {
        let script = vec![Step::Busy, Step::Silent, Step::HangUp, Step::Busy, Step::MemberOf(OURS)];
        enrol_with(script).await.unwrap();
    }

    #[tokio::test]
    async fn a_founder_that_has_entered_another_cluster_is_not_waited_for() {
        let other = ClusterId(2);
        let failure = enrol_with(vec![Step::Busy, Step::MemberOf(other)]).await.unwrap_err();
        assert!(failure.message.contains(&format!("it is in cluster {other}")), "{}", failure.message);
    }

    #[tokio::test]
    async fn a_founder_that_has_died_is_not_waited_for() {
        let failure = enrol_with(vec![Step::Busy]).await.unwrap_err();
        assert!(failure.message.contains("cannot be reached"), "{}", failure.message);
    }

    #[tokio::test]
    async fn a_frozen_founder_of_a_small_cluster_is_asked_only_once_more() {
        enrol_with(vec![Step::Silent, Step::Silent, Step::MemberOf(OURS)]).await.unwrap_err();
    }
}
