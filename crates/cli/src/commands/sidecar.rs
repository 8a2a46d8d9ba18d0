//! `rightlink sidecar`

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use tokio::net::unix::pipe::{Receiver, Sender};

use crate::failure::{Exit, Result};

pub async fn run() -> Result {
    serve().await.or_else(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(Exit::BadInput
            .because(format!("the sidecar is for the Go and the Java library to start: {error}"))),
    })
}

async fn serve() -> io::Result<()> {
    // A terminal or systemd sends these to the whole group, and the program may still have scans to store before it ends.
    for signal in [SIGHUP, SIGINT, SIGQUIT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    let input = Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
    let output = Sender::from_owned_fd(io::stdout().as_fd().try_clone_to_owned()?)?;
    rightlink_sidecar::serve(input, output).await
}
