//! Addresses as people write them.

use std::net::{Ipv4Addr, Ipv6Addr};

use crate::Address;

/// Reads `HOST:PORT`, without the blanks around it. It checks only the form, so a name need not resolve yet.
pub fn parse_address(text: &str) -> Result<Address, String> {
    let text = text.trim();
    match text.rsplit_once(':') {
        Some((host, port)) if is_host(host) && is_port(port) => Ok(text.into()),
        _ => Err(format!(
            "`{}` is not an address: write HOST:PORT, such as 10.0.0.1:7400, with a port from 1 to 65535",
            text.escape_debug()
        )),
    }
}

/// Returns the address of one of a node's shards. The first has the node's own, and shard K has `HOST:PORT/K`.
pub fn shard_address(node: &str, shard: usize) -> Address {
    if shard == 0 { node.into() } else { format!("{node}/{shard}").into() }
}

/// Undoes [`shard_address`].
pub fn split_shard(address: &str) -> (&str, usize) {
    let further = address.rsplit_once('/').and_then(|(node, shard)| Some((node, shard.parse().ok()?)));
    further.unwrap_or((address, 0))
}

/// Returns the address of the node that runs the shard at this address.
pub fn node_address(address: &str) -> &str {
    split_shard(address).0
}

/// Returns the `HOST` of a node's or a shard's address.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// Says whether the text has the form of an IP address or of a host's name.
pub fn is_host(text: &str) -> bool {
    if text.contains(':') {
        let bare = text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(text);
        bare.split_once('%').map_or(bare, |(ip, _interface)| ip).parse::<Ipv6Addr>().is_ok()
    } else if text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') {
        // The resolver would read 010.0.0.1 as 8.0.0.1, and 10.0.1 as 10.0.0.1.
        text.parse::<Ipv4Addr>().is_ok()
    } else {
        text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
    }
}

fn is_port(text: &str) -> bool {
    !text.starts_with('+') && text.parse::<u16>().is_ok_and(|port| port != 0)
}

/// Splits a list at its commas and blanks, and leaves out the empty items.
pub fn split_list(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| letter == ',' || letter.is_whitespace()).filter(|item| !item.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_read_as_it_was_meant_or_refused() {
        for good in ["10.0.0.1:7400", "node_3.store-a.svc.:1", "[::1]:7400", "[fe80::1%eth0]:65535"] {
            assert_eq!(parse_address(&format!(" {good}\r\n")).as_deref(), Ok(good));
        }
        let hosts =
            ["", "http://a", "${HOST}", "'a", "a b", "a;b", "id@a", "010.0.0.1", "10.0.1", "[::1", "a:1"];
        let others = ["a", "a:", "a:0", "a:+1", "a: 1", "a:65536", "a:1/", "2001:db8::1"];
        for bad in hosts.map(|host| format!("{host}:7400")).iter().map(String::as_str).chain(others) {
            assert!(parse_address(bad).is_err(), "{bad}");
        }
    }
}
