//! A cluster's address, which is written `ID@HOST:PORT,HOST:PORT`.

use std::fmt;
use std::str::FromStr;

use rightlink_core::ClusterId;
use rightlink_wire::{Address, parse_address, split_list};

/// Says which cluster is meant, and where to find it. `rightlink init` prints it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterAddress {
    pub id: Option<ClusterId>,
    /// Some of the cluster's machines, or proxies of it.
    pub hosts: Vec<Address>,
}

impl ClusterAddress {
    /// Reads an address that comes in several parts, as it does if a program has split it at its commas.
    pub fn from_parts(parts: &[impl AsRef<str>]) -> Result<ClusterAddress, String> {
        let mut address = ClusterAddress::default();
        for item in parts.iter().flat_map(|part| split_list(part.as_ref())) {
            let mut host = item;
            if let Some((id, rest)) = item.split_once('@') {
                let is_no_id =
                    |error| format!("`{}` does not begin with an id: {error}", item.escape_debug());
                address = address.with_id(Some(id.parse().map_err(is_no_id)?))?;
                host = rest;
            }
            if !host.is_empty() {
                address.hosts.push(parse_address(host)?);
            }
        }
        if address.hosts.is_empty() {
            return Err("no machine's address was given: write ID@HOST:PORT,HOST:PORT".into());
        }
        Ok(address)
    }

    /// Adds an id that was given elsewhere. Fails if the address has a different one.
    pub fn with_id(self, id: Option<ClusterId>) -> Result<ClusterAddress, String> {
        match (self.id, id) {
            (Some(one), Some(other)) if one != other => Err(format!(
                "two clusters are named, {one} and {other}: give only the id of the one that is meant"
            )),
            _ => Ok(ClusterAddress { id: self.id.or(id), ..self }),
        }
    }
}

impl FromStr for ClusterAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<ClusterAddress, String> {
        ClusterAddress::from_parts(&[text])
    }
}

impl fmt::Display for ClusterAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.iter().try_for_each(|id| write!(f, "{id}@"))?;
        f.write_str(&self.hosts.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: &str = "00000000000000ab@a:1,b:2";

    #[test]
    fn blanks_and_splits_do_not_change_an_address() {
        for parts in [
            &[WHOLE][..],
            &["00000000000000AB@a:1", "b:2"],
            &["00000000000000ab@a:1", "00000000000000ab@b:2"],
            &[" 00000000000000ab@ a:1, b:2,\r\n"],
        ] {
            assert_eq!(ClusterAddress::from_parts(parts).unwrap().to_string(), WHOLE);
        }
        assert_eq!("a:1 b:2".parse::<ClusterAddress>().unwrap().to_string(), "a:1,b:2");
    }

    #[test]
    fn an_address_with_a_part_missing_or_with_two_ids_is_refused() {
        for bad in ["", ",", "@a:1", "ab@a:1", "00000000000000ab@", &format!("{WHOLE},00000000000000ac@c:3")]
        {
            assert!(bad.parse::<ClusterAddress>().is_err(), "{bad}");
        }
    }
}
