//! `rightlink vouch --accept-loss`: carries the requests of a recovery to the cluster, and reports its progress.
//!
//! Every decision is made by [`Procedure`], which the simulator runs too.

use std::time::{Duration, Instant};

use rightlink_census::Fleet;
use rightlink_census::diagnosis::past_losses;
use rightlink_census::fleet::for_each;
use rightlink_census::ranges::show_all;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::recovery::{
    Action, Doubt, Doubtful, Failure, LostGroup, Options, Plan, Procedure, Progress, RunId, Waivers,
};
use rightlink_protocol::roster::is_roster_group;
use rightlink_protocol::roster::{Catalogue, Roster};
use rightlink_protocol::{Limits, Time};
use rightlink_tree::GroupId;
use rightlink_wire::Address;

use crate::clocks::{LONGEST_WAIT, await_clocks};
use crate::failure::{Exit, Result};
use crate::notation::{Notation, show_stored_key};
use crate::output::{self, count, list, note};
use crate::wait;

/// How long a silent member of a lost group is waited for. It is also the operator's time to think again.
const GRACE: Duration = Duration::from_secs(5);

/// What becomes of a survivor's conditional writes that may have failed.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Choice {
    /// Make them, although their authors may have been told that they failed
    Keep,
    /// Leave them out, although they may have been confirmed
    Drop,
}

impl From<Choice> for Doubtful {
    fn from(choice: Choice) -> Doubtful {
        match choice {
            Choice::Keep => Doubtful::Keep,
            Choice::Drop => Doubtful::Drop,
        }
    }
}

/// Gives up the groups, and returns when every key is served again.
pub async fn run(fleet: &Fleet, groups: Vec<GroupId>, waivers: Waivers) -> Result {
    let mut driver = Driver::new(Procedure::accept_loss(groups, options(fleet.seeds().to_vec(), waivers)));
    driver.finish(fleet).await?;
    wait::let_good_news_spread().await;
    note(if driver.has_plan {
        "The recovery is over, and every key is served."
    } else {
        "Those groups are retired already."
    });
    Ok(())
}

/// Returns the options of a new run through these machines.
pub fn options(seeds: Vec<Address>, waivers: Waivers) -> Options {
    Options {
        id: RunId(rand::random()),
        seeds,
        waivers,
        grace: GRACE,
        piece_bytes: Limits::default().piece_bytes,
    }
}

/// Fails if one of these machines runs an earlier release. One that does not answer is left for the caller to report.
pub async fn require_this_release(
    act: &str,
    machines: &[Address],
    fleet: &Fleet,
) -> std::result::Result<(), String> {
    let check = async |address: &Address| {
        let mut connection = fleet.connect_to_probe(address);
        _ = connection.call(AdminRequest::Roster).await;
        connection.is_to_earlier_release().then(|| address.clone())
    };
    let old: Vec<_> = for_each(machines, check).await.into_iter().flatten().collect();
    old.is_empty().then_some(()).ok_or_else(|| {
        format!("{act} needs this release on every survivor. Restart these with it: {}", list(&old))
    })
}

/// Carries out the actions of a [`Procedure`].
pub struct Driver {
    procedure: Procedure,
    began: Instant,
    /// The machines whose replicas are being read.
    survivors: Vec<Address>,
    /// From then on, every machine that is asked is expected to answer.
    pub has_plan: bool,
    /// What the operator is told if the run fails after it has changed something.
    pub if_unfinished: String,
}

impl Driver {
    pub fn new(procedure: Procedure) -> Driver {
        let if_unfinished =
            "The recovery is not finished. Run the command that `rightlink status` now gives.".into();
        Driver { procedure, began: Instant::now(), survivors: Vec::new(), has_plan: false, if_unfinished }
    }

    /// Returns the newest roster that a survivor has, or a machine that the operator has named.
    async fn roster(&self, fleet: &Fleet) -> Option<Box<Roster>> {
        let replies =
            fleet.probe_all(&[&self.survivors, fleet.seeds()].concat(), &AdminRequest::Roster).await;
        let rosters = replies.into_iter().filter_map(|reply| match reply {
            Ok(AdminReply::Roster(roster)) => Some(roster),
            _ => None,
        });
        rosters.max_by_key(|roster| roster.edition)
    }

    /// Runs the procedure to its end.
    pub async fn finish(&mut self, fleet: &Fleet) -> Result {
        while self.next(fleet).await?.is_some() {}
        Ok(())
    }

    /// Runs the procedure until it has progress, which is reported and returned, or until it ends.
    pub async fn next(&mut self, fleet: &Fleet) -> Result<Option<Progress>> {
        let (procedure, began, has_plan) = (&mut self.procedure, self.began, self.has_plan);
        let failure = loop {
            match procedure.poll(Time::ZERO + began.elapsed()) {
                Action::Ask(requests) => {
                    let ask = |(address, request): (Address, _)| async move {
                        // Before the plan is made some machines are expected to be silent, so they get less time.
                        let reply = if has_plan {
                            fleet.ask(&address, request).await
                        } else {
                            fleet.probe(&address, request).await
                        };
                        reply.map_err(|error| error.reason().to_owned())
                    };
                    procedure.handle_replies(for_each(requests, ask).await);
                }
                Action::AwaitClocks(nodes) => {
                    procedure.handle_clocks(await_clocks(&nodes, fleet, LONGEST_WAIT).await)
                }
                Action::Wait(span) => tokio::time::sleep(span).await,
                Action::Tell(Progress::Reading { machines, has_begun }) => {
                    if let Err(reason) = require_this_release("a salvage", &machines, fleet).await {
                        break if has_begun { Failure::Unfinished(reason) } else { Failure::Refused(reason) };
                    }
                    self.survivors = machines;
                }
                Action::Tell(progress) => {
                    self.has_plan |= matches!(progress, Progress::Planned(_) | Progress::ForkPlanned(_));
                    let roster = match progress {
                        Progress::InDoubt(_) | Progress::AtRisk(_) | Progress::AlreadyOver(_) => {
                            self.roster(fleet).await
                        }
                        _ => None,
                    };
                    tell(&progress, roster.as_deref().map(Roster::tables))?;
                    return Ok(Some(progress));
                }
                Action::Finish(Ok(())) => return Ok(None),
                Action::Finish(Err(failure)) => break failure,
            }
        };
        Err(match failure {
            Failure::Refused(reason) => {
                Exit::Refused.because(format!("{reason}.\nNothing was changed. See `rightlink status`."))
            }
            Failure::Unfinished(reason) => {
                Exit::Unknown.because(format!("{reason}.\n{}", self.if_unfinished))
            }
        })
    }
}

fn tell(progress: &Progress, tables: Option<&Catalogue>) -> Result {
    let none = Catalogue::default();
    let show = |keys| show_all([keys], tables.unwrap_or(&none)).join(", ");
    match progress {
        Progress::InDoubt(doubts) => {
            for Doubt { key, written, before } in doubts {
                output::line(describe_doubt(
                    key,
                    tables,
                    [("keep", written.as_deref()), ("drop", before.as_deref())],
                ))?;
            }
        }
        Progress::Settled { keys, word } => note(format!(
            "{} the conditional writes of {}. Any values that this gives up stay on the survivors, and `rightlink status` says \
             how to save them.",
            if *word == Doubtful::Keep { "Made" } else { "Left out" },
            count(*keys, "key")
        )),
        Progress::Silent { machine, grace } => note(format!(
            "{machine} does not answer. Any records that only it holds will be left out of the cluster, even if it returns. \
             Waiting {} s for it. Press Ctrl-C now to leave everything as it is.",
            grace.as_secs()
        )),
        Progress::Forgetful { machine, grace } => note(format!(
            "{machine} runs on an empty or an old disk. Check its volume: any records that only its own disk holds \
             will be left out of the cluster. Waiting {} s for it. Press Ctrl-C now to leave everything as it is.",
            grace.as_secs()
        )),
        Progress::AlreadyOver(recoveries) => past_losses(recoveries, tables.unwrap_or(&none)).for_each(note),
        Progress::Planned(plan) => show_plan(plan),
        Progress::Retired { successor } => {
            note(format!("Retired for good. Group {successor} takes their keys."))
        }
        Progress::AtRisk(ranges) if ranges.is_empty() => note("They had no keys, so no write was lost."),
        Progress::AtRisk(ranges) => {
            let ranges = show_all(ranges, tables.unwrap_or(&none));
            note(format!("Writes may have been lost in {}, and nowhere else:", count(ranges.len(), "range")));
            ranges.iter().for_each(|range| note(format!("  {range}")));
            note(
                "Afterwards, `rightlink restore DIR --merge --from LOW --to HIGH` brings back the writes and deletes that a backup has \
                 and one of these ranges lacks. Quote each bound, and leave out one that is empty. Without both, it also brings back \
                 what was deleted elsewhere.",
            );
        }
        Progress::Unreadable(keys) => {
            note(format!("A leaf cannot be read, and is passed over for now: {}", show(keys)))
        }
        Progress::GivenUp(keys) => note(format!("A leaf cannot be read, and is given up: {}", show(keys))),
        Progress::Doubtful { keys, records, choice } => note(format!(
            "{} {} that a damaged page may have replaced or deleted: {}",
            match choice {
                None => "Left a leaf as it is, for",
                Some(Doubtful::Keep) => "Keeping",
                Some(Doubtful::Drop) => "Giving up",
            },
            count(*records, "record"),
            show(keys)
        )),
        Progress::OlderCopyGivenUp(machine) => {
            note(format!("{machine} does not answer, so the rest of its older copy is given up."))
        }
        Progress::Awaiting { machines, grace } => {
            note(format!("No answer from {}. Waiting {} s for them.", list(machines), grace.as_secs()))
        }
        // `fork` acts on these itself.
        Progress::ForkPlanned(_) | Progress::Entered(_) | Progress::Forked { .. } => {}
        Progress::Reading { .. } => {}
        Progress::Salvaged { records } => note(format!("Salvaged {}.", count(*records, "record"))),
    }
    Ok(())
}

/// Returns the line that lists a key in doubt, with the value that each choice would leave it.
pub fn describe_doubt(key: &[u8], tables: Option<&Catalogue>, choices: [(&str, Option<&[u8]>); 2]) -> String {
    let show = |value| format!("\"{}\"", Notation::default().show_value(value));
    let [one, other] =
        choices.map(|(choice, value)| format!("{choice}: {}", value.map_or("no record".into(), show)));
    format!("In doubt: {}  {one}  {other}", show_stored_key(key, tables))
}

fn show_plan(plan: &Plan) {
    note("Plan:");
    show_losses(&plan.lost, plan.refounds_roster);
    if plan.stops_expiry {
        note("  Expiry stops. Run `rightlink set retention` again afterwards.");
    }
    if !plan.stopped.is_empty() {
        note(format!("  You attest that these machines are stopped: {}.", list(&plan.stopped)));
    }
}

/// Prints the lines of a plan that say what is given up.
pub fn show_losses(lost: &[LostGroup], refounds_roster: bool) {
    if refounds_roster {
        note(
            "  Found the roster's group again, from the newest copy of the roster. Its last changes may be lost, so \
             retention is turned off. Set it again, and repeat any recent change of settings or revocation.",
        );
    }
    for LostGroup { id, survivors, .. } in lost.iter().filter(|group| !is_roster_group(group.id)) {
        let survivors: Vec<_> = survivors
            .iter()
            .map(|(address, records, has_unapplied)| {
                let more = if *has_unapplied { ", and any that it has yet to apply" } else { "" };
                format!("{address} ({}{more})", count(*records, "record"))
            })
            .collect();
        note(match survivors[..] {
            [] => format!("  Retire group {id}. No replica of it survives."),
            _ => format!("  Retire group {id}, and salvage from {}.", list(survivors)),
        });
    }
}
