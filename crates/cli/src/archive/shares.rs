//! A backup that several computers make together. The first to arrive divides the keys, and each then keeps a backup of its own
//! share, in a folder of its own. They need not run at the same time.

use std::collections::BTreeSet;
use std::str::FromStr;

use rightlink_protocol::ClusterId;
use rightlink_tree::{Fences, Key};
use serde::{Deserialize, Serialize};

use super::Archive;
use super::names::SHARES;
use super::store::Clash;
use crate::failure::{Exit, Result};

/// One of several equal shares of a job, written `I/N` and counted from 1.
#[derive(Clone, Copy)]
pub struct Share {
    number: usize,
    of: usize,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Share, &'static str> {
        let parse = |(number, of): (&str, &str)| {
            Some(Share { number: number.parse().ok()?, of: of.parse::<u16>().ok()?.into() })
        };
        let share =
            text.split_once('/').and_then(parse).filter(|share| (1..=share.of).contains(&share.number));
        share.ok_or("write I/N, such as 1/4 on the first of four computers and 4/4 on the last")
    }
}

impl Share {
    /// Returns this share's keys, given the first keys of pieces of about equal size. With too few pieces, some shares are empty.
    pub fn keys(self, lows: &[Key]) -> Fences {
        let cut = |number: usize| {
            lows.get(number * lows.len() / self.of).filter(|_| number > 0).map_or(&[][..], |low| low)
        };
        Fences::new(cut(self.number - 1), (self.number < self.of).then(|| cut(self.number)))
    }
}

#[derive(Serialize, Deserialize)]
struct Division {
    cluster: ClusterId,
    keys: Vec<Fences>,
}

impl Archive {
    /// Returns the archive of each share, or only this one if the backup is not shared.
    pub fn shares(&self) -> Result<Vec<Archive>> {
        let division = self.read_note::<Division>(SHARES)?;
        Ok(division.map_or_else(
            || vec![self.clone()],
            |division| (1..=division.keys.len()).map(|n| self.share(n)).collect(),
        ))
    }

    /// Returns the archive of one share, and its keys. If nobody has divided the keys yet, it does so by `cuts`.
    pub fn join(&self, share: Share, cluster: ClusterId, cuts: &BTreeSet<Key>) -> Result<(Archive, Fences)> {
        let refuse =
            |problem: String| Err(Exit::BadInput.because(format!("{problem}. Nothing was changed.")));
        self.make()?;
        // Another computer may divide the keys at any moment, so what else is here is looked at first.
        let occupant = self.occupant()?;
        let division = match self.read_note::<Division>(SHARES)? {
            Some(division) => division,
            None => {
                let lows = Vec::from_iter(cuts.iter().cloned());
                let keys = Vec::from_iter((1..=share.of).map(|number| Share { number, ..share }.keys(&lows)));
                if let Some(name) = occupant {
                    return refuse(format!(
                        "{} already holds `{name}`, and a shared backup needs an empty place",
                        self.show()
                    ));
                } else if keys.iter().any(Fences::is_empty) {
                    return refuse(format!("the cluster has too few records for {} shares", share.of));
                }
                self.write_note(SHARES, &Division { cluster, keys }, Clash::Fail)?;
                self.read_note(SHARES)?.ok_or_else(|| self.has_other_writer())?
            }
        };
        match division {
            Division { cluster: other, .. } if other != cluster => {
                refuse(format!("{} holds a backup of another cluster, {other}", self.show()))
            }
            Division { keys, .. } if keys.len() != share.of => {
                refuse(format!("the backup in {} has {} shares", self.show(), keys.len()))
            }
            Division { mut keys, .. } => Ok((self.share(share.number), keys.swap_remove(share.number - 1))),
        }
    }

    fn share(&self, number: usize) -> Archive {
        self.inner(&format!("share-{number}"))
    }
}

#[test]
fn shares_tile_the_keys_however_few_the_pieces() {
    for (pieces, of) in (0..7).flat_map(|pieces| (1..5).map(move |of| (pieces, of))) {
        let lows = Vec::from_iter((0..pieces).map(|n| Key::from(&[n][..])));
        let shares = Vec::from_iter((1..=of).map(|number| Share { number, of }.keys(&lows)));
        assert!(shares[0].low.is_empty() && shares[of - 1].high.key().is_none());
        assert!(shares.windows(2).all(|pair| pair[0].high.is(&pair[1].low)), "{shares:?}");
    }
}
