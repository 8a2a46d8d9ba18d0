//! Stores some scans of depot 17, and reads each back. Its arguments are a cluster's address and a count.

use rightlink_client::{Client, Options, ScanKey};

const FIRST_MICROS: u64 = 1_798_761_600_000_000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, address, count] = &arguments[..] else {
        return Err("usage: scans ID@HOST:PORT,HOST:PORT COUNT".into());
    };
    let client = Client::connect(&[address], Options::default()).await?;
    for number in 0..count.parse::<u64>()? {
        let key = ScanKey::new(17, FIRST_MICROS + number, format!("1Z{number}"));
        client.put(key.encode(), "scanned").await?;
        assert_eq!(client.get(key.encode()).await?.as_deref(), Some(&b"scanned"[..]));
    }
    Ok(())
}
