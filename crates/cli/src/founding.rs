//! Founding a cluster, for `init`, `local up` and `demo`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rightlink_census::Fleet;
use rightlink_census::fleet::{Reply, for_each, was_answered};
use rightlink_client::{ClusterAddress, Error};
use rightlink_protocol::admin::{AdminReply, AdminRequest, ShardOffer};
use rightlink_protocol::roster::{Applicant, REPLICAS, ReceiptKey, Roster, Settings};
use rightlink_protocol::{ClusterId, revision_at};
use rightlink_wire::{Address, FailureKind};

use crate::failure::{Exit, Failure, Result, unexpected};
use crate::output::note;
use crate::{clocks, wait};

/// A draft takes many syncs, so a slow disk gets so many timeouts for it.
const DRAFT_ATTEMPTS: u32 = 6;

/// Why a cluster of two machines is refused.
pub const NOT_TWO: &str = "a cluster is founded on three machines or more, or on one for a trial. With two, the loss of \
    either would stop it. Nothing was changed.";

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

/// Founds a cluster on the fleet's machines, and on those that have asked to join them. While these are fewer than three,
/// it waits up to `patience` for more, which may have only just been started.
pub async fn found(fleet: &Fleet, shape: Shape, patience: Duration) -> Result<Roster> {
    let deadline = Instant::now() + patience;
    let applicants = loop {
        let applicants = applicants(fleet).await?;
        if applicants.len() >= REPLICAS || Instant::now() >= deadline {
            break applicants;
        }
        wait::pause(applicants.len()).await;
    };
    check_seeds(fleet, &applicants).await?;
    match &applicants[..] {
        [_] => note(
            "warning: with fewer than three machines, a cluster is only for a trial. It keeps one copy of each record, \
             and no machine can be added to it.",
        ),
        [first, second] => {
            let (first, second) = (&first.address, &second.address);
            return Err(
                Exit::BadInput.because(format!("only {first} and {second} are waiting, but {NOT_TWO}"))
            );
        }
        _ => {}
    }
    let usual = Settings::default();
    let leaf_records = shape.leaf_records.unwrap_or(usual.leaf_records);
    let revoked = revoked_names(fleet, &applicants).await?;
    let settings = Settings { revoked, leaf_records, fanout: shape.fanout.unwrap_or(usual.fanout), ..usual };
    let mut roster =
        Roster::found(ClusterId(rand::random()), settings, &with_shards(fleet, &applicants).await?);
    roster.offer_receipt_key(ReceiptKey(rand::random()), 0);
    let nodes = Vec::from_iter(applicants.iter().map(|applicant| applicant.address.clone()));
    roster.raise_revision_base(revision_at(clocks::earliest(&nodes, fleet).await), Default::default());

    // No machine becomes a member until every one has a disk that would be believed after a power cut.
    let drafts = for_each(&applicants, |applicant| draft(fleet, &applicant.address, &roster)).await;
    drafts.into_iter().collect::<Result>()?;

    // Two operators who found at once both go to the same machine first, and it takes only one of them.
    let mut founders = applicants.iter().map(|applicant| &applicant.address);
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

/// Returns the names that the authority had revoked when any of these nodes got its certificate's directory.
async fn revoked_names(fleet: &Fleet, nodes: &[Applicant]) -> Result<BTreeSet<String>> {
    let ask = async |node: &Applicant| match fleet.ask(&node.address, AdminRequest::RevokedAtFounding).await?
    {
        AdminReply::RevokedAtFounding(names) => Ok(names),
        _ => Err(unexpected(&node.address)),
    };
    let lists = for_each(nodes, ask).await.into_iter().collect::<Result<Vec<_>>>()?;
    Ok(lists.into_iter().flatten().collect())
}

/// Returns all the shards with which these nodes are to found a cluster.
async fn with_shards(fleet: &Fleet, nodes: &[Applicant]) -> Result<Vec<Applicant>> {
    let ask = async |node: &Applicant| match fleet.ask(&node.address, AdminRequest::Shards).await? {
        AdminReply::Shards(offer) => Ok((node.clone(), offer)),
        _ => Err(unexpected(&node.address)),
    };
    let offers = for_each(nodes, ask).await.into_iter().collect::<Result<Vec<_>>>()?;
    Ok(Applicant::with_shards(&ShardOffer::settle(&offers)))
}

/// Returns the refusal to found a cluster on a machine that is in one.
pub fn is_founded(machine: &str, cluster: ClusterId) -> Failure {
    Exit::Refused.because(format!(
        "{machine} is already in cluster {cluster}, and a cluster is founded only once. Nothing was changed. To add a \
         machine, start it with --join {cluster}@{machine}."
    ))
}

/// Asks every machine that these names stand for, and returns each reply with its name.
async fn ask_for_rosters<'a>(
    fleet: &Fleet,
    names: impl IntoIterator<Item = &'a Address>,
) -> Vec<(&'a Address, Reply)> {
    let ask_all = async |name: &'a Address| {
        let owned = name.clone();
        let found = tokio::task::spawn_blocking(move || rightlink_resolver::look_up(&owned)).await;
        let sockets: BTreeSet<_> = found.into_iter().flatten().flatten().collect();
        if sockets.len() < 2 {
            return vec![(name, fleet.ask(name, AdminRequest::Roster).await)];
        }
        // A machine listens on only one kind of address, so those of the other kind need not answer.
        let owned = name.clone();
        let usual = tokio::task::spawn_blocking(move || rightlink_resolver::resolve(&owned)).await;
        let uses_ipv6 = matches!(usual, Ok(Ok(SocketAddr::V6(_)))) || sockets.iter().all(SocketAddr::is_ipv6);
        let ask = async |socket: SocketAddr| {
            let must_answer = socket.is_ipv6() == uses_ipv6;
            let connection = if must_answer { fleet.connect(name) } else { fleet.connect_to_probe(name) };
            let reply = connection.at(socket).call(AdminRequest::Roster).await;
            (must_answer || was_answered(&reply)).then_some((name, reply))
        };
        for_each(sockets, ask).await.into_iter().flatten().collect()
    };
    for_each(names, ask_all).await.into_iter().flatten().collect()
}

/// Each machine is asked about itself: one that has restarted since it asked to join is a new applicant.
async fn applicants(fleet: &Fleet) -> Result<Vec<Applicant>> {
    let mut applicants = BTreeMap::new();
    let mut asked = BTreeSet::new();
    let mut next: BTreeSet<Address> = fleet.seeds().iter().cloned().collect();
    while !next.is_empty() {
        let mut listed = BTreeSet::new();
        for (address, reply) in ask_for_rosters(fleet, &next).await {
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

/// Fails unless every machine that the founders' `--join` names is a founder too.
///
/// Otherwise a founder may be meant as a spare of a cluster that exists, or the others may have yet to start. A cluster
/// that was founded on one machine by mistake could not take them in later.
async fn check_seeds(fleet: &Fleet, founders: &[Applicant]) -> Result {
    let replies = for_each(founders, |founder| fleet.ask(&founder.address, AdminRequest::Seeds)).await;
    let mut named_by = BTreeMap::new();
    for (Applicant { address, .. }, reply) in founders.iter().zip(replies) {
        let AdminReply::Seeds(seeds) = reply? else { return Err(unexpected(address)) };
        named_by.extend(seeds.into_iter().map(|seed| (seed, address)));
    }
    let is_founder = |address: &Address| founders.iter().any(|founder| founder.address == *address);
    for (seed, reply) in ask_for_rosters(fleet, named_by.keys().filter(|seed| !is_founder(seed))).await {
        let problem = match reply {
            // A seed may be a founder under another name.
            Ok(AdminReply::Waiting(listed)) if listed.first().is_some_and(|own| is_founder(&own.address)) => {
                continue;
            }
            Ok(AdminReply::Waiting(_)) => "is waiting too, but is not among the founders.".to_owned(),
            Ok(AdminReply::Roster(roster)) => format!("is in cluster {}.", roster.cluster),
            Ok(_) => return Err(unexpected(seed)),
            Err(error) => format!("has not said that it is in no cluster:\n{error}"),
        };
        let founder = named_by[seed];
        return Err(Exit::Refused.because(format!(
            "the --join of {founder} names {seed}, which {problem}\nNo cluster was founded, since {founder} may be a \
             spare of one that exists. If this is a new cluster, start all the machines of --join and give them to \
             --cluster, or restart {founder} without naming that one."
        )));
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
            Err(Error::Refused { reason, kind: Some(FailureKind::Busy) }) => (reason.text, true),
            Err(Error::Refused { reason, kind: None }) => {
                (reason.text, !connection.is_port_closed() && connection.other_cluster().is_none())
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
