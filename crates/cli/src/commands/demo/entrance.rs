//! One address for the console. Every machine serves it, but the demo may kill any of them, so it stands in for
//! the load balancer that a real cluster would have.

use rightlink_wire::Address;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::failure::{Exit, Result};

/// It closes when this is dropped.
pub struct Entrance {
    pub url: String,
    _task: JoinSet<()>,
}

impl Entrance {
    pub async fn open(address: &str, machines: Vec<Address>) -> Result<Entrance> {
        let listener = TcpListener::bind(address).await;
        let listener =
            listener.map_err(|e| Exit::Refused.because(format!("cannot listen on {address}: {e}")))?;
        let mut task = JoinSet::new();
        task.spawn(async move {
            while let Ok((visitor, _)) = listener.accept().await {
                tokio::spawn(usher(visitor, machines.clone()));
            }
        });
        Ok(Entrance { url: format!("http://{address}/"), _task: task })
    }
}

async fn usher(mut visitor: TcpStream, machines: Vec<Address>) {
    for address in machines {
        if let Ok(mut machine) = TcpStream::connect(&*address).await {
            // However it ends, the browser connects again.
            let _ = copy_bidirectional(&mut visitor, &mut machine).await;
            return;
        }
    }
}
