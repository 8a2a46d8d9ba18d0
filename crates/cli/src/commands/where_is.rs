//! `rightlink where`

use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use jiff::Timestamp;
use rightlink_client::{Gap, Where, Whereabouts};

use super::import::ids_in;
use super::scan::Layout;
use crate::failure::{Exit, Failure, Result};
use crate::output::{self, Reader, count};
use crate::target::{Target, duration};

const WRITE_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct Args {
    /// The parcels' ids, in which \xNN is any byte, as in a key
    #[arg(value_name = "PARCEL", required_unless_present = "file")]
    parcels: Vec<OsString>,
    /// Look up the parcels of this file too, which has one id on each line. With -, read standard input
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// Accept an answer that lacks the scans of so long before, such as 10s. It is cheaper, and other ranges may be down for as long
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    max_staleness: Option<Duration>,
    #[command(flatten)]
    layout: Layout,
}

pub async fn run(target: &Target, Args { mut parcels, file, max_staleness, layout }: Args) -> Result {
    parcels.extend(file.as_deref().map(lines_of).transpose()?.into_iter().flatten());
    let read = |text: OsString| {
        let shown: String = text.to_string_lossy().escape_debug().take(40).collect();
        let parcel = layout.notation.parcel(text)?;
        Where::check_parcel(&parcel)
            .map_err(|problem| Exit::BadInput.because(format!("`{shown}`: {problem}")))?;
        Ok(parcel)
    };
    // A bad id fails only itself.
    let (parcels, mut bad): (Vec<_>, Vec<Result<_>>) = parcels.into_iter().map(read).partition(Result::is_ok);
    let (parcels, last_bad) = (Vec::from_iter(parcels.into_iter().flatten()), bad.pop().transpose());
    bad.into_iter().filter_map(Result::err).for_each(|failure| output::note(failure.message));
    let answered = answer(target, &parcels, max_staleness, layout, file.is_some()).await;
    if let (Err(_), Err(bad)) = (&answered, &last_bad) {
        output::note(&bad.message);
    }
    answered.and(last_bad.map(drop))
}

async fn answer(
    target: &Target,
    parcels: &[Bytes],
    max_staleness: Option<Duration>,
    layout: Layout,
    is_of_file: bool,
) -> Result {
    let client = target.client().await?;
    let mut answers = pin!(client.where_many(parcels.to_vec(), max_staleness.unwrap_or_default()));
    let (mut text, mut stalest, mut partial, mut first_gap) = (layout.header(), Duration::ZERO, 0, None);
    let mut unknown = Vec::new();
    for parcel in parcels {
        let answer = answers.next().await.expect("each parcel has its answer");
        // The scans of the parcels before a failure are printed, but no header without any.
        if answer.is_err() && text != layout.header() {
            output::write(text.as_bytes())?;
        }
        let Whereabouts { scans, gap, staleness, .. } = answer?;
        scans.iter().for_each(|(key, value)| layout.write(&mut text, key, value));
        if text.len() >= WRITE_BYTES && output::write(std::mem::take(&mut text).as_bytes())? == Reader::Gone {
            return Ok(());
        }
        unknown.extend((scans.is_empty() && gap.is_none()).then_some(parcel));
        stalest = stalest.max(staleness.unwrap_or_default());
        if let Some(gap) = gap {
            partial += 1;
            if parcels.len() > 1 {
                output::note(format!("The answer for {} is partial.", parcel.escape_ascii()));
            }
            first_gap.get_or_insert((gap, staleness));
        }
    }
    output::write(text.as_bytes())?;
    // It may be a header, or a row of several columns.
    if let Some(first) = unknown.first().filter(|_| is_of_file) {
        let (of_all, first) = (count(parcels.len(), "parcel"), first.escape_ascii());
        output::note(format!("Of {of_all}, {} had no scans. The first is `{first}`.", unknown.len()));
    }
    match first_gap {
        None if max_staleness.is_some() => output::note(format!("It has all {}.", up_to(stalest))),
        None => {}
        Some((gap, staleness)) if parcels.len() == 1 => {
            return Err(failure("the answer is partial", gap, staleness));
        }
        Some((gap, staleness)) => {
            let what =
                format!("of {}, {partial} got a partial answer. The first", count(parcels.len(), "parcel"));
            return Err(failure(&what, gap, staleness));
        }
    }
    Ok(())
}

fn lines_of(file: &Path) -> Result<Vec<OsString>> {
    let ids = match file == Path::new("-") {
        true => ids_in(std::io::stdin().lock()),
        false => File::open(file).map_err(|error| error.to_string()).and_then(ids_in),
    };
    let ids = ids.map_err(|problem| {
        Exit::BadInput.because(format!("{}: {}", file.display(), output::one_line(&problem)))
    })?;
    Ok(ids.into_iter().map(OsString::from).collect())
}

fn up_to(staleness: Duration) -> String {
    format!("that was acknowledged up to {:.3} s before it was asked for", staleness.as_secs_f64())
}

fn failure(what: &str, gap: Gap, staleness: Option<Duration>) -> Failure {
    let until = gap.complete_until.and_then(|micros| Timestamp::from_microsecond(micros as i64).ok());
    let extent = staleness.map(up_to).or(until.map(|until| format!("that was written before {until}")));
    let extent = extent.map_or("Any scan may be missing.".into(), |extent| format!("It has all {extent}."));
    Exit::Refused.because(format!("{what}: {}. {extent}", gap.reason))
}
