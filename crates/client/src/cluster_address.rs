//! A cluster's address, which is written `ID@HOST:PORT,HOST:PORT`. A `+` joins that of a primary to that of its standby.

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
    /// The other site, if it names two. A client uses whichever is the primary.
    pub standby: Option<Box<ClusterAddress>>,
}

impl ClusterAddress {
    /// Reads an address that comes in several parts, as it does if a program has split it at its commas.
    pub fn from_parts(parts: &[impl AsRef<str>]) -> Result<ClusterAddress, String> {
        let text = Vec::from_iter(parts.iter().map(AsRef::as_ref)).join(",");
        let Some((first, second)) = text.split_once('+') else { return ClusterAddress::of_one_site(&text) };
        if second.contains('+') {
            return Err("an address names at most two sites".into());
        }
        let second = ClusterAddress::of_one_site(second)?;
        // The same proxies may lead to either site.
        let first = match first.trim().parse() {
            Ok(id) => ClusterAddress { id: Some(id), ..second.clone() },
            Err(_) => ClusterAddress::of_one_site(first)?,
        };
        if first.id.zip(second.id).is_none_or(|(one, other)| one == other) {
            return Err("each of two sites needs its own id: write ID@HOST:PORT+ID@HOST:PORT".into());
        }
        Ok(ClusterAddress { standby: Some(Box::new(second)), ..first })
    }

    /// Returns the address of each site by itself.
    pub fn sites(&self) -> Vec<ClusterAddress> {
        let first = ClusterAddress { standby: None, ..self.clone() };
        [first].into_iter().chain(self.standby.as_deref().cloned()).collect()
    }

    fn of_one_site(text: &str) -> Result<ClusterAddress, String> {
        let mut address = ClusterAddress::default();
        for item in split_list(text) {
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
        f.write_str(&self.hosts.join(","))?;
        self.standby.iter().try_for_each(|standby| write!(f, "+{standby}"))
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
    fn two_sites_each_need_an_id_and_may_share_their_hosts() {
        let shown = |text: &str| text.parse::<ClusterAddress>().map(|address| address.to_string());
        let both = format!("{WHOLE}+00000000000000ac@c:3");
        assert_eq!(ClusterAddress::from_parts(&Vec::from_iter(both.split(','))).unwrap().to_string(), both);
        assert_eq!(
            shown(&format!("00000000000000ac+{WHOLE}")),
            Ok(format!("00000000000000ac@a:1,b:2+{WHOLE}"))
        );
        for bad in
            ["a:1+c:3", &format!("{WHOLE}+c:3"), &format!("{WHOLE}+{WHOLE}"), &format!("{both}+{WHOLE}"), "+"]
        {
            assert!(shown(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn an_address_with_a_part_missing_or_with_two_ids_is_refused() {
        for bad in ["", ",", "@a:1", "ab@a:1", "00000000000000ab@", &format!("{WHOLE},00000000000000ac@c:3")]
        {
            assert!(bad.parse::<ClusterAddress>().is_err(), "{bad}");
        }
    }
}
