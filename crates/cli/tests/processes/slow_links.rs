//! Values that take longer to cross a link than a client waits for a silent machine, or a proxy for an answer.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::thread;
use std::time::Duration;

use rightlink_client::Client;

use crate::support::{Cluster, eventually};

/// Opens a link of 100 kbit/s to `target`, and returns its address.
fn slow_link_to(target: &str) -> String {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), target.to_owned());
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in listener.incoming().map_while(Result::ok) {
            let Ok(far) = TcpStream::connect(&target) else { continue };
            let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            for (from, to) in [(near, far), back] {
                thread::spawn(|| trickle(from, to));
            }
        }
    });
    address
}

fn trickle(mut from: TcpStream, mut to: TcpStream) {
    let mut packet = [0; 500];
    while let Ok(bytes @ 1..) = from.read(&mut packet)
        && to.write_all(&packet[..bytes]).is_ok()
    {
        thread::sleep(Duration::from_micros(80 * bytes as u64));
    }
    let _ = to.shutdown(Shutdown::Both);
}

/// Each way takes five seconds.
async fn put_and_get_a_large_value(client: Client) {
    eventually("the link works", async || client.get("large").await.ok()).await;
    let (client, value) = (client.with_timeout(Duration::from_secs(60)), vec![7; 60_000]);
    client.put("large", value.clone()).await.unwrap();
    assert!(client.get("large").await.unwrap().is_some_and(|found| found == value));
}

/// The link leads to a proxy, since a machine would teach the client a way round it.
#[tokio::test]
async fn a_large_value_crosses_a_clients_slow_link() {
    let cluster = Cluster::up(1, "");
    let proxy = cluster.proxy(0, None).await;
    put_and_get_a_large_value(cluster.client_of(&[slow_link_to(proxy.address())]).await).await;
}

#[tokio::test]
async fn and_that_of_its_proxy() {
    struct Running(Child);
    impl Drop for Running {
        fn drop(&mut self) {
            let _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }

    let cluster = Cluster::up(1, "");
    let far = cluster.proxy(0, None).await;
    // This proxy is dropped at once, and leaves its port.
    let near = cluster.proxy(1, None).await.address().to_owned();
    let mut command =
        cluster.command(&format!("proxy --listen {near} --cluster {}", slow_link_to(far.address())));
    let _near = Running(command.stderr(Stdio::null()).spawn().unwrap());
    put_and_get_a_large_value(cluster.client_of(&[near]).await).await;
}
