//! Making sure that users have none of the keys that format 10 gives to tables and the parcel index.

use bytes::Bytes;
use rightlink_client::{Client, Error, MAX_TABLE_KEY_BYTES, ScanRange};
use rightlink_wire::{RESERVED_START, Write};

use crate::failure::{Exit, Result};
use crate::target::Target;

pub const KEYS_NAMED: usize = 10;

/// Fails if there are such keys, and names them. No machine takes more once it `is_sealed`.
pub async fn require_vacant(target: &Target, is_sealed: bool) -> Result {
    let client = target.client().await?;
    if is_sealed {
        await_earlier_puts(&client).await?;
    }
    let range = ScanRange { from: RESERVED_START.into(), ..ScanRange::default() };
    let (mut pages, mut keys, mut long) = (client.scan(range), Vec::new(), Vec::new());
    while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
        for (key, _) in rows.iter() {
            let named = if key.len() > MAX_TABLE_KEY_BYTES { &mut long } else { &mut keys };
            named.extend((named.len() <= KEYS_NAMED).then(|| key.to_vec()));
        }
    }
    // The commands below would delete every such record, and then import none.
    if !long.is_empty() {
        return Err(Exit::Refused.because(format!(
            "format 10 gives the keys that begin with eight bytes of 0xff to tables, and the cluster has records there whose keys no \
             table can take, since they have over {MAX_TABLE_KEY_BYTES} bytes:{}\n\
             Store those records under other keys, delete them, and run this again.",
            name_keys(&long)
        )));
    }
    if keys.is_empty() {
        return Ok(());
    }
    let start = hex::encode(RESERVED_START);
    Err(Exit::Refused.because(format!(
        "format 10 gives the keys that begin with eight bytes of 0xff to tables, and the cluster has records there:{}\n\
         Stop the programs that write them, and move them to a table of their own:\n  \
         rightlink scan --hex --json --from {start} | sed 's/.*\"key_hex\"/{{\"key_hex\"/' > reserved.jsonl\n  \
         rightlink delete --hex --from {start}\n  \
         rightlink upgrade finalize\n  \
         rightlink table create reserved --key bytes\n  \
         rightlink import --table reserved reserved.jsonl\n\
         They keep their keys there.",
        name_keys(&keys)
    )))
}

/// Returns a line for each of the first few keys.
pub fn name_keys(keys: &[Vec<u8>]) -> String {
    let lines = keys.iter().take(KEYS_NAMED).map(|key| format!("\n  {}", hex::encode(key)));
    lines.chain((keys.len() > KEYS_NAMED).then(|| "\n  and more".into())).collect()
}

/// Passes a write that changes nothing through the log of each group that has reserved keys, since a scan does not wait for puts.
async fn await_earlier_puts(client: &Client) -> Result {
    let mut next = Some(Bytes::from(RESERVED_START));
    while let Some(key) = next {
        let extent = client.locate(key.clone()).await?.route.fences;
        match client.write(None, Write::Reserve { key }).await {
            // The group has the parcel index on, and so has taken no put there.
            Ok(()) | Err(Error::Invalid { .. }) => next = extent.high.key().cloned().map(Bytes::from),
            Err(error) => return Err(Exit::Refused.because(format!("{}.", error.reason()))),
        }
    }
    Ok(())
}
