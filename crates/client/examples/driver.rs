//! Makes the calls that it reads, and prints how each has ended. `tests/clients/test_cases.py` describes the lines.

use std::time::Duration;
use std::{env, io};

use bytes::Bytes;
use rightlink_client::{
    AtomicOutcome, AtomicStep, Bulk, Client, Condition, Credentials, Error, FailureKind, Options, Reason,
    ScanRange, Selection,
};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, address, timeout_s] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("give the cluster's address, and a timeout in seconds".into());
    };
    let tls = env::var_os("RIGHTLINK_TLS").map(|dir| Credentials::load(dir.as_ref())).transpose()?;
    let options = Options { timeout: Duration::from_secs_f64(timeout_s.parse()?), tls, ..Options::default() };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let mut client = runtime.block_on(Client::connect(&[address], options))?;
    if let Ok(table) = env::var("RIGHTLINK_TABLE") {
        client = runtime.block_on(client.table(&table))?;
    }
    for line in io::stdin().lines() {
        let line = line?;
        let [call, key, value] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err(format!("`{line}` is not a call, a key and a value").into());
        };
        match runtime.block_on(make(&client, call, from_hex(key)?, value.to_owned().into())) {
            Ok(ending) => println!("{ending}"),
            Err(error) => println!("{} {}", name_of(&error), error.reason()),
        }
    }
    Ok(())
}

fn from_hex(digits: &str) -> Result<Bytes, std::num::ParseIntError> {
    (0..digits.len()).step_by(2).map(|place| u8::from_str_radix(&digits[place..place + 2], 16)).collect()
}

async fn make(client: &Client, call: &str, key: Bytes, value: Bytes) -> Result<String, Error> {
    let mut found = Vec::new();
    match call {
        "get" => found.extend(client.get(key).await?),
        "scan" => {
            let mut pages = client.scan(ScanRange::between(key.clone(), [&key[..], &[0]].concat()));
            while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
                found.extend(rows.iter().map(|(_, value)| Bytes::copy_from_slice(value)));
            }
        }
        "consistent_export" => {
            let selection = Selection::between(&key, Some(&[&key[..], &[0]].concat()));
            let client = client.at_own_snapshot_of(&selection).await?;
            let mut pages = client.export(selection);
            while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
                found.extend(rows.iter().map(|(_, value)| Bytes::copy_from_slice(value)));
            }
            client.release_own_snapshot().await;
        }
        "put" => client.put(key, value).await?,
        "put_if_absent" => {
            if client.put_if(key, value, Condition::Absent).await?.is_none() {
                return Ok("condition".into());
            }
        }
        "delete" => client.delete(key).await?,
        "atomic" => {
            let check = AtomicStep::check([&key[..], b"-left"].concat(), Condition::Absent);
            if let AtomicOutcome::ConditionFailed { .. } =
                client.atomic([AtomicStep::put(key, value), check]).await?
            {
                return Ok("condition".into());
            }
        }
        "put_many" => {
            if let Some((_, error)) = Bulk::new(client.clone()).put_many(vec![(key, value)]).await.pop() {
                return Err(error);
            }
        }
        _ => panic!("`{call}` is no call"),
    }
    Ok(found.iter().fold("done".into(), |line, value| format!("{line} {}", value.escape_ascii())))
}

fn name_of(error: &Error) -> &'static str {
    match error {
        _ if error.is_expired() => "expired",
        _ if error.why() == Reason::NoSuchTable => "no-table",
        Error::Invalid { .. } => "invalid",
        Error::Refused { kind: Some(FailureKind::Denied), .. } => "denied",
        Error::Refused { kind: Some(FailureKind::RolledBack), .. } => "rolled-back",
        Error::Refused { .. } => "refused",
        Error::Unknown { .. } => "unknown",
    }
}
