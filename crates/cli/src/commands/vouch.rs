//! `rightlink vouch`: the operator's word that some computers only restarted, and were neither restored nor cloned.
//!
//! It exits with 0 only if the word was needed, and every group that a word can help then serves.

use std::time::{Duration, Instant};

use rightlink_census::diagnosis::{self, Advice};
use rightlink_census::words::{count, list};
use rightlink_census::{Census, Fleet, merge};
use rightlink_client::AdminConnection;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminReply, AdminRequest, MachineStatus, ProofStatus};
use rightlink_protocol::recovery::Waivers;
use rightlink_tree::GroupId;
use rightlink_wire::{Address, shard_address, split_shard};

use crate::failure::{Exit, Result, partway, unexpected};
use crate::output::note;
use crate::target::{self, Target};
use crate::wait;

/// Replicas that only have to catch up get so many times `--timeout` for it.
const TIMEOUTS_TO_CATCH_UP: u32 = 12;

#[derive(clap::Args)]
pub struct Args {
    /// The machines, as `rightlink status` names them
    #[arg(required = true, value_name = "ADDR", value_parser = target::address)]
    machines: Vec<Address>,
    /// Retire these groups and serve what is left of their keys, although acknowledged writes may be gone. Name every
    /// survivor: the command changes nothing unless all the named machines answer, and a quorum of the cluster does
    #[arg(long, value_name = "GROUP,...", value_delimiter = ',')]
    accept_loss: Vec<u32>,
    /// You attest that these machines are stopped, and not just cut off. Name each absent member of those groups
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', requires = "accept_loss", value_parser = target::address)]
    stopped: Vec<Address>,
    /// Finish an interrupted recovery without what this survivor held, although it is silent or holds less now
    #[arg(long, value_name = "ADDR", requires = "accept_loss", value_parser = target::address)]
    without: Vec<Address>,
    /// Give up the leaves that the last run of the recovery reported as unreadable, if they still are
    #[arg(long, requires = "accept_loss")]
    unreadable: bool,
    /// What becomes of a survivor's conditional writes that may have failed [default: list them, and stop]
    #[arg(long, value_name = "WHAT", requires = "accept_loss")]
    doubtful: Option<super::accept_loss::Choice>,
    /// You attest that this computer's clock is true, although some machine's disagrees
    #[arg(long, requires = "accept_loss")]
    trust_clock: bool,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let fleet = target.fleet_of(args.machines)?;
    target.require_id(&fleet).await?;
    if !args.accept_loss.is_empty() {
        fleet.await_any(fleet.seeds()).await;
        let waivers = Waivers {
            stopped: args.stopped,
            without: args.without,
            unreadable: args.unreadable,
            doubtful: args.doubtful.map(Into::into),
            trusts_clock: args.trust_clock,
        };
        return super::accept_loss::run(&fleet, args.accept_loss.into_iter().map(GroupId).collect(), waivers)
            .await;
    }
    let (census, unproven) = unproven_machines(&fleet).await?;
    if unproven.is_empty() {
        return Err(Exit::Refused
            .because("there is nothing to vouch for.")
            .and("Nothing was changed. See `rightlink status`."));
    }
    let stopped = stopped_groups(&census);
    for (done, (name, shards)) in unproven.into_iter().enumerate() {
        for (shards_done, mut shard) in shards.into_iter().enumerate() {
            shard.call(AdminRequest::Vouch).await.map_err(|error| partway(done + shards_done, error))?;
        }
        note(format!("Vouched for the disk of {name}."));
    }
    await_service(&fleet, &stopped, target.timeout).await
}

/// Returns the named machines that a word would help, and says why it would not help the others. It asks them all, so
/// that a mistyped address is found before any machine has been vouched for.
///
/// The word must go over the connection that is returned, since a name may lead to another machine the next time.
async fn unproven_machines(fleet: &Fleet) -> Result<(Census, Vec<(String, Vec<AdminConnection>)>)> {
    fleet.bind().await?;
    let mut answers = Vec::new();
    for address in fleet.seeds() {
        answers.push(ask_status(fleet, address).await?);
    }
    let (census, mut unproven) = (Census::take(fleet).await?, Vec::new());
    for first in answers {
        let name = identify(first.1.address(), first.0.machine, &census)?;
        let shards = with_further_shards(first, fleet, &census).await?;
        let reason = reason_not_to_vouch(&merge(shards.iter().map(|(status, _)| &**status)));
        let is_helped = |status: &MachineStatus| reason_not_to_vouch(status).is_none();
        let helped =
            Vec::from_iter(shards.into_iter().filter(|(status, _)| is_helped(status)).map(|shard| shard.1));
        match reason.filter(|_| helped.is_empty()) {
            Some(reason) => note(format!("The disk of {name} {reason}.")),
            None => unproven.push((name, helped)),
        }
    }
    Ok((census, unproven))
}

/// What a shard has said of itself, and the connection on which it did.
pub(super) type Answer = (Box<MachineStatus>, AdminConnection);

pub(super) async fn ask_status(fleet: &Fleet, address: &str) -> Result<Answer> {
    let mut connection = fleet.connect(address);
    match connection.call(AdminRequest::Status).await? {
        AdminReply::Status(status) => Ok((status, connection)),
        _ => Err(unexpected(address)),
    }
}

/// Asks the other shards of a node, by the name at which its `first` has answered.
pub(super) async fn with_further_shards(
    first: Answer,
    fleet: &Fleet,
    census: &Census,
) -> Result<Vec<Answer>> {
    let (node, machine) = (first.1.address().to_owned(), first.0.machine);
    let mut shards = vec![first];
    for further in census.shards_of(machine).filter(|&shard| shard != machine) {
        let answer =
            ask_status(fleet, &shard_address(&node, split_shard(&census.shard_address(further)).1)).await?;
        if answer.0.machine != further {
            return Err(
                Exit::Refused.because(format!("{node} leads to several machines. Nothing was changed."))
            );
        }
        shards.push(answer);
    }
    Ok(shards)
}

/// Returns the name by which to speak of the machine that answered at `address`. It fails if that is the address of
/// another. An address that the roster does not list is taken, or a machine that has moved could never be vouched for.
pub(super) fn identify(address: &str, machine: MachineId, census: &Census) -> Result<String> {
    let (listed, roster) = (census.address(machine), &census.roster);
    let mut known = roster.machines.values().map(|entry| &entry.address).chain(roster.keepers().values());
    if *listed == *address {
        Ok(address.into())
    } else if known.any(|known| **known == *address) {
        Err(Exit::Refused
            .because(format!("{address} leads to another machine, which the cluster knows as {listed}."))
            .and("Nothing was changed. Check the name, and which directory the node there runs on."))
    } else {
        Ok(format!("{listed} (reached at {address})"))
    }
}

fn reason_not_to_vouch(status: &MachineStatus) -> Option<&'static str> {
    let unproven = || status.replicas.iter().filter(|replica| replica.proof != ProofStatus::Proven);
    if status.awaits_word_as_elector() {
        None
    } else if unproven().next().is_none() {
        Some("is proven already, and needs nobody's word")
    } else if unproven().all(|replica| replica.is_forgetful) {
        Some("is known to have lost data, which no word can cover")
    } else if unproven().all(|replica| replica.is_beyond_vouch()) {
        Some("has no watermark that fits it, and so may be a copy, which no word can cover")
    } else {
        None
    }
}

fn stopped_groups(census: &Census) -> Vec<GroupId> {
    diagnosis::stopped_groups(census).iter().map(|group| group.id).collect()
}

/// Waits for the groups that were `stopped` before the word was given, and reports what came of it.
async fn await_service(fleet: &Fleet, stopped: &[GroupId], timeout: Duration) -> Result {
    let given_at = Instant::now();
    let out_of_time = || given_at.elapsed() >= TIMEOUTS_TO_CATCH_UP * timeout;
    loop {
        if let Ok(census) = Census::take(fleet).await {
            let (left, advice) = (stopped_groups(&census), diagnosis::advice(&census));
            let is_lost = |group| {
                advice.iter().any(|advice| {
                    matches!(advice, Advice::AcceptLoss { groups, .. } if groups.contains(group))
                        || matches!(advice, Advice::Fork { .. })
                })
            };
            let are_all_lost = left.iter().all(is_lost);
            if left.is_empty() || (are_all_lost && stopped.iter().any(|group| !left.contains(group))) {
                wait::let_good_news_spread().await;
                note(describe_success(&left));
                return Ok(());
            }
            // For a moment after the word, `status` still asks for it.
            let further_word = advice
                .iter()
                .find(|advice| matches!(advice, Advice::Vouch { .. } | Advice::NameCluster { .. }));
            if given_at.elapsed() >= timeout && (are_all_lost || further_word.is_some()) {
                let next =
                    further_word.map_or("See `rightlink status`.".into(), |word| word.describe(&census));
                let problem = format!("your word stands, but it is not enough for {}.", name(&left));
                return Err(Exit::Negative.because(problem).and(&next));
            }
        }
        if out_of_time() {
            return Err(Exit::Unknown
                .because("your word stands, but some groups are still not serving.")
                .and("They may yet catch up. See `rightlink status`."));
        }
        wait::pause(fleet.seeds().len()).await;
    }
}

fn describe_success(lost: &[GroupId]) -> String {
    if lost.is_empty() {
        return "Every group is serving.".into();
    }
    format!(
        "Every group that a word can help is serving. Too few disks are left for {}. See `rightlink status`.",
        name(lost)
    )
}

fn name(groups: &[GroupId]) -> String {
    format!("{} ({})", count(groups.len(), "group"), list(groups))
}
