//! Writes that arrive after the command which sent them has ended.

use std::io::{self, Read, Write as _};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{self, Sender};
use std::thread;

use bytes::Bytes;
use rightlink_wire::{Op, Request, Response};

use crate::support::*;

/// Returns a frame with its length.
fn read_frame(socket: &mut TcpStream) -> io::Result<Bytes> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut payload = vec![0; u32::from_be_bytes(length) as usize];
    socket.read_exact(&mut payload)?;
    Ok([&length[..], &payload].concat().into())
}

/// Stands for a network that delays every write for as long as the test likes, and teaches no way round itself.
fn relay(mut client: TcpStream, machine: &str, delayed: &Sender<Op>) -> io::Result<()> {
    let mut machine = TcpStream::connect(machine)?;
    machine.write_all(&read_frame(&mut client)?)?;
    client.write_all(&read_frame(&mut machine)?)?;
    loop {
        let frame = read_frame(&mut client)?;
        if let op @ Op::Write { .. } = Request::decode(frame.slice(4..)).unwrap().op {
            delayed.send(op).map_err(io::Error::other)?;
            continue;
        }
        machine.write_all(&frame)?;
        let (response, mut out) =
            (Response::decode(read_frame(&mut machine)?.slice(4..)).unwrap(), Vec::new());
        Response { route: None, ..response }.encode_frame(&mut out);
        client.write_all(&out)?;
    }
}

#[tokio::test]
async fn the_puts_of_a_failed_import_do_not_undo_its_repeat() {
    const INPUT: &str = "17,1,P,first\n17,1,P,corrected\n";
    let (cluster, listener) = (Cluster::up(1, ""), TcpListener::bind("127.0.0.1:0").unwrap());
    let (machine, (sender, delayed)) = (cluster.local.address(0), mpsc::channel());
    let through_relay = format!("import --timeout 1s --cluster {}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (machine, sender) = (machine.clone(), sender.clone());
            thread::spawn(move || relay(client, &machine, &sender));
        }
    });
    let late = eventually("an import sent a put", async || {
        assert_ne!(run(&mut cluster.command(&through_relay), INPUT).code, Some(0));
        delayed.try_recv().ok()
    })
    .await;

    run(&mut cluster.command("import"), INPUT).succeeds();
    RawConnection::open(&cluster.local.address(0)).insist(&late);
    assert_eq!(cluster.run("get 17/1/P").succeeds().trim(), "corrected");
}
