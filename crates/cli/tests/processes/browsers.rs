//! What a web page can make a browser send. None of it may write, and only the console's own page may read.

use std::io::{Read, Write};
use std::net::TcpStream;

use prost::Message;
use rightlink_gateway::proto::{Condition, PutIfRequest, condition};

use crate::support::{Cluster, fetch_with};

const LANGUAGE: (&str, &str) = ("accept-language", "en");

/// Sends a put of `key` over HTTP/1.1, and returns the response. It has a condition, since a page cannot read a stamp for a deadline.
pub fn send_put(address: &str, method: &str, headers: &str, key: &str) -> String {
    let key = key.parse::<rightlink_client::ScanKey>().unwrap().encode();
    let condition = Some(Condition { test: Some(condition::Test::Absent(true)) });
    let message =
        PutIfRequest { key, value: "forged".into(), condition, ..Default::default() }.encode_to_vec();
    let head = format!(
        "{method} /rightlink.store.v1.Store/PutIf HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n{headers}\
         content-length: {}\r\n\r\n\0",
        message.len() + 5
    );
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), Vec::new());
    socket.write_all(&[head.as_bytes(), &(message.len() as u32).to_be_bytes(), &message].concat()).unwrap();
    socket.read_to_end(&mut response).unwrap();
    String::from_utf8_lossy(&response).into()
}

#[test]
fn no_page_can_write() {
    let cluster = Cluster::up(1, "");
    let address = cluster.local.address(0);
    let grpc = "content-type: application/grpc\r\n";
    for (method, headers) in [
        ("POST", "content-type: text/plain\r\norigin: https://elsewhere.example\r\n"),
        // A form, from a browser that is too old to say where it comes from.
        ("POST", "content-type: text/plain\r\n"),
        ("POST", ""),
        ("GET", grpc),
        ("OPTIONS", "origin: https://elsewhere.example\r\naccess-control-request-method: POST\r\n"),
        // After DNS rebinding the page is of our own origin, and may choose the content type.
        ("POST", &format!("{grpc}origin: http://{address}\r\n")),
    ] {
        let response = send_put(&address, method, headers, "1/1/a");
        assert!(!response.contains("access-control-allow"), "{response}");
        assert_eq!(cluster.run("scan").succeeds(), "", "{method} {headers}");
    }
    send_put(&address, "POST", grpc, "1/1/a");
    assert_eq!(
        cluster.run("get 1/1/a").succeeds().trim(),
        "forged",
        "a program that is no browser may write"
    );
}

#[test]
fn only_the_consoles_own_page_can_read() {
    let cluster = Cluster::up(1, "");
    let address = cluster.local.address(0);
    let status = |path, headers: &[(&str, &str)]| fetch_with(&address, path, headers).unwrap().0;
    let (own, foreign) = (format!("http://{address}"), ("host", "elsewhere.example:7400"));
    for path in ["/", "/console/picture", "/console/path?key=1", "/metrics", "/targets", "/livez"] {
        for headers in [
            &[("sec-fetch-site", "cross-site")][..],
            &[("sec-fetch-site", "same-site")],
            &[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "iframe")],
            &[("origin", "http://elsewhere.example")],
            &[("origin", "null")],
            // DNS rebinding, by a page that passes itself off as Prometheus and by one that does not.
            &[foreign, LANGUAGE, ("user-agent", "Prometheus/3.0")],
            &[foreign, ("user-agent", "Mozilla/5.0")],
            &[("host", "127.0.0.1.elsewhere.example"), LANGUAGE],
        ] {
            assert_eq!(status(path, headers), 403, "{path} {headers:?}");
        }
    }
    for headers in [
        &[("sec-fetch-site", "same-origin"), ("origin", &*own), LANGUAGE][..],
        &[("sec-fetch-site", "none"), ("host", "localhost:8000"), LANGUAGE],
        &[("host", "[::1]:7400"), LANGUAGE],
        &[foreign, ("user-agent", "Prometheus/3.0")],
    ] {
        assert_eq!(status("/metrics", headers), 200, "{headers:?}");
    }
    let link = [("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")];
    assert_eq!((status("/", &link), status("/console/path?key=1", &link)), (200, 403));

    cluster.local.stop(&[0]).unwrap();
    let mut restart = cluster.command(&format!("local up --dir {}", cluster.dir().display()));
    crate::support::run(restart.env("RIGHTLINK_CONSOLE_HOSTS", "a.example,Elsewhere.example"), "").succeeds();
    assert_eq!(status("/", &[foreign, LANGUAGE]), 200);
}
