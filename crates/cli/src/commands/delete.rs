//! `rightlink delete`

use std::time::Duration;

use rightlink_census::Census;
use rightlink_census::diagnosis::{Copies, LostLeaves};
use rightlink_client::{Client, Condition, Revision, ScanKey};
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::recovery::{self, Doubtful, Procedure};
use rightlink_tree::{Fences, GroupId, Key};
use rightlink_wire::Address;

use super::accept_loss;
use crate::bulk::first_key;
use crate::confirm::{self, Consent};
use crate::erase::{self, erase};
use crate::failure::{Exit, Result, partway};
use crate::notation::{InTable, KeyForm, Notation};
use crate::output::note;
use crate::purge::{self, Purging};
use crate::target::{self, Target};
use crate::time_unit::TimeUnit;

#[derive(clap::Args)]
#[command(arg_required_else_help = true)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9, or plain text with no slash
    #[arg(conflicts_with_all = ["from", "to"], required_unless_present_any = ["from", "to", "unreadable", "in_handoff"])]
    key: Option<String>,
    /// With --purge, further keys
    #[arg(value_name = "KEY", requires = "purge", num_args = 0..purge::MOST_KEYS, conflicts_with = "if_revision")]
    further_keys: Vec<String>,
    /// Also remove the deleted values from the files of every running machine, and list the copies that remain. It takes an admin, and
    /// exits with 1 if a machine could not be purged
    #[arg(long, conflicts_with_all = ["unreadable", "in_handoff"])]
    purge: bool,
    /// How long a purge may take
    #[arg(long, value_name = "DURATION", requires = "purge", default_value = "10m", value_parser = target::duration)]
    wait: Duration,
    /// Remove the key's record only if it has this revision, from `get --json`. If not, exit with 1
    #[arg(long, value_name = "R", conflicts_with_all = ["from", "to", "unreadable", "in_handoff"])]
    if_revision: Option<Revision>,
    /// Remove a range, from this key on: DEPOT, DEPOT/TIME, DEPOT/TIME/PARCEL or plain text [default: the beginning]
    // An empty bound is most likely a script's variable that was never set.
    #[arg(long, value_name = "K", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    from: Option<String>,
    /// The first key to keep, written likewise [default: the end]
    #[arg(long, value_name = "K")]
    to: Option<String>,
    /// Go ahead only if no replica can read the range, and keep the writes that are known to be the latest. Use it as `rightlink status` gives it
    #[arg(long, conflicts_with_all = ["key", "table"])]
    unreadable: bool,
    /// Go ahead although the disk of this machine is away and may hold a sound copy, or cannot read its older one
    #[arg(long, value_name = "ADDR", requires = "unreadable", value_parser = target::address)]
    without: Vec<Address>,
    /// What to do with records that can be read, but that a damaged page may have replaced or deleted [default: leave
    /// their leaves as they are, and name them]
    #[arg(long, value_name = "WHAT", requires = "unreadable")]
    doubtful: Option<Choice>,
    /// Give up only leaves that this group was handing to another when they became unreadable. Use it as `rightlink
    /// status` gives it
    #[arg(long, value_name = "GROUP", conflicts_with_all = ["key", "table"])]
    in_handoff: Option<u32>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
    #[command(flatten)]
    unit: TimeUnit,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Choice {
    /// Serve the newest that can be read, although it may be out of date or deleted
    Keep,
    /// Give them up, so that `restore --merge` can fill their keys
    Drop,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let Args {
        key,
        further_keys,
        purge,
        wait,
        if_revision,
        from,
        to,
        unreadable,
        without,
        doubtful,
        in_handoff,
        consent,
        table,
        notation,
        unit,
    } = args;
    let notation = table.enter(target, notation).await?;
    if let Some(key) = key {
        let keys: Vec<_> =
            [key].iter().chain(&further_keys).map(|key| notation.key(key)).collect::<Result<_>>()?;
        let ranges = Vec::from_iter(keys.iter().map(|key| Fences::new(key, Some(&Key::after(key)))));
        let purging = if purge { Some(Purging::announce(target, &ranges).await?) } else { None };
        let client = target.client().await?;
        for (done, key) in keys.into_iter().enumerate() {
            if purge && if_revision.is_none() && matches!(client.get(key.clone()).await, Ok(None)) {
                purge::note_no_record(&format!("for {}", notation.show_key(&key)), target);
            }
            match if_revision.map(Condition::Revision) {
                None => client.delete(key).await.map_err(|error| partway(done, error))?,
                Some(condition) if client.delete_if(key.clone(), condition).await? => {}
                Some(condition) => return Err(super::put::unmet(condition, &notation.show_key(&key))),
            }
        }
        return if let Some(purging) = purging { purging.finish(wait).await } else { Ok(()) };
    }
    let typed_to = to.clone().unwrap_or_default();
    let (from, to) = notation.range(from.as_deref(), to.as_deref(), unit)?;
    let range = Fences::new(&from, to.as_deref());
    if range.is_empty() {
        return Err(Exit::BadInput.because("--to must come after --from. Nothing was removed."));
    }
    let (shown, in_handoff) = (notation.show_range(&range), in_handoff.map(GroupId));
    if unreadable || in_handoff.is_some() {
        note(format!("The records in {shown}, which cannot be read, are to be given up."));
    } else {
        erase::require_right(target, &range)?;
        let client = target.client().await?;
        if notation.form != KeyForm::Bytes {
            refuse_word_above_scans(&client, &range, &typed_to).await?;
        }
        let owner =
            target.table().map(|table| format!(" of the table `{}`", table.name())).unwrap_or_default();
        note(format!("Every record in {shown}{owner} is to be deleted."));
        confirm::show(&client, &range).await;
    }
    let doubtful = doubtful.map(|choice| match choice {
        Choice::Keep => Doubtful::Keep,
        Choice::Drop => Doubtful::Drop,
    });
    if doubtful == Some(Doubtful::Keep) {
        note(
            "A key whose latest write cannot be read may go back to an earlier record, even if it was deleted, and \
             `restore --merge` does not overwrite that.",
        );
    } else if unreadable {
        note("The writes that are known to be the latest are kept. No key goes back to an earlier record.");
    } else if in_handoff.is_some() {
        note("Without --unreadable, the sound pages of these leaves are given up too.");
    }
    consent.require()?;
    if unreadable {
        let (census, copies) = require_lost(target, &range, in_handoff, &without).await?;
        let [holders, laggards]: [Vec<_>; 2] = [copies.holders, copies.laggards]
            .map(|machines| machines.into_iter().map(|machine| census.shard_address(machine)).collect());
        let without_laggards =
            laggards.iter().all(|laggard| without.contains(&rightlink_wire::node_address(laggard).into()));
        let allowed = recovery::Consent { without_laggards, doubtful };
        let procedure = Procedure::revert_leaves(copies.group, range, holders, laggards, allowed);
        let mut driver = accept_loss::Driver::new(procedure);
        driver.has_plan = true;
        return driver.finish(&target.fleet()?).await;
    }
    if let Some(group) = in_handoff {
        target.fleet()?.ask_any(AdminRequest::EmptyLeaving { group, keys: range }).await?;
        note(format!("Gave up the records in {shown}, so their handoff can go on."));
    } else {
        let purging =
            if purge { Some(Purging::announce(target, std::slice::from_ref(&range)).await?) } else { None };
        if purge && matches!(first_key(&range, &target.client().await?).await, Ok(None)) {
            purge::note_no_record(&format!("in {shown}"), target);
        }
        erase(target, &range).await?;
        note(format!("Removed the records in {shown}."));
        if let Some(purging) = purging {
            purging.finish(wait).await?;
        }
    }
    Ok(())
}

/// Refuses a range that begins among the scans and ends with plain text. Text lies above every depot, so a `null` from a script,
/// or any slip of the hand, would empty them all.
async fn refuse_word_above_scans(client: &Client, range: &Fences, typed: &str) -> Result {
    let is_plain_text = range.high.key().is_some_and(|high| high[..] == *typed.as_bytes());
    let is_among_scans = |key: Key| key[..] < *b" ".as_slice() || ScanKey::recognise(&key).is_some();
    if is_plain_text && first_key(range, client).await?.is_some_and(is_among_scans) {
        return Err(Exit::BadInput.because(format!(
            "--to `{typed}` is plain text, which lies above the scans of every depot. Nothing was removed. Give DEPOT or \
             DEPOT/TIME. If you mean text, write its first character as \\xNN."
        )));
    }
    Ok(())
}

/// Fails unless `status` would still advise giving up these keys.
async fn require_lost(
    target: &Target,
    keys: &Fences,
    in_handoff: Option<GroupId>,
    without: &[Address],
) -> Result<(Census, Copies)> {
    let census = Census::take_confirmed(&target.fleet()?).await?;
    let named = census.machines.keys().copied().filter(|&machine| without.contains(&census.address(machine)));
    let leaves = LostLeaves { keys: keys.clone(), in_handoff, without: named.collect() };
    if let Some(copies) = leaves.copies(&census).filter(|_| leaves.are_still_lost(&census)) {
        return Ok((census, copies));
    }
    Err(Exit::Refused
        .because("some of those records can be read now, or may be on a disk that is away.")
        .and("Nothing was changed. Run `rightlink status` again."))
}
