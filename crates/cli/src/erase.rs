//! Deleting a range of keys, for `delete` and `expire`.

use bytes::Bytes;
use indicatif::ProgressBar;
use rightlink_access::Addressing;
use rightlink_client::{Client, Error, FailureKind, Scan};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Write};

use crate::failure::Result;
use crate::target::Target;

/// Fails as the machines would if the command's certificate may not erase `range`, so that nobody is asked in vain.
pub fn require_right(target: &Target, range: &Fences) -> Result {
    let Some(credentials) = target.credentials()? else { return Ok(()) };
    let (from, to) = bounds(range);
    let mut op = Op::Write { id: None, write: Write::Clear { from, to } };
    let addressing =
        target.table().map_or(Addressing::DEFAULT, |table| Addressing::Within(table.name(), table.id()));
    let admitted = credentials.certificate().identity.admit_at(&mut op, addressing);
    Ok(admitted
        .map_err(|denied| Error::Refused { reason: denied.0.into(), kind: Some(FailureKind::Denied) })?)
}

/// Deletes every record in `range`. If a proxy may not pass that on, it goes to the machines that the proxy names.
pub async fn erase(target: &Target, range: &Fences) -> Result {
    let outcome = clear(&target.client().await?, range).await;
    if matches!(outcome, Err(Error::Refused { kind: Some(FailureKind::Denied), .. }))
        && let Ok(roster) = target.fleet()?.newest_roster().await
    {
        let machines: Vec<_> = roster.nodes().map(|(_, entry)| entry.address.clone()).collect();
        match clear(&target.client_of(&machines).await?, range).await {
            // No machine can be reached from here, so the proxy's refusal says best what to do.
            Err(Error::Refused { kind: None, .. }) => {}
            direct => return Ok(direct?),
        }
    }
    Ok(outcome?)
}

/// Shows how far it has got, if stderr is a terminal. Nobody counts the records, as they are not read.
async fn clear(client: &Client, range: &Fences) -> std::result::Result<(), Error> {
    let ((from, to), progress) = (bounds(range), ProgressBar::new_spinner());
    let show = |reached: &[u8]| progress.set_message(format!("removed up to {}", client.show_bound(reached)));
    let cleared = client.clear_with_progress(from, to, show).await;
    progress.finish_and_clear();
    cleared
}

fn bounds(range: &Fences) -> (Bytes, Option<Bytes>) {
    let Scan { from, to, .. } = Scan::of(range);
    (from, to)
}
