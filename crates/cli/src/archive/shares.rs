//! A backup that several computers make together. The first to arrive divides the keys, and each then keeps a backup of its own
//! share, in a folder of its own. They need not run at the same time.

use std::collections::BTreeSet;
use std::str::FromStr;

use rightlink_protocol::ClusterId;
use rightlink_tree::{Fences, Key};
use serde::{Deserialize, Serialize};

use super::chain::Chain;
use super::file::CHAIN;
use super::names::SHARES;
use super::store::Clash;
use super::{Archive, Manifest};
use crate::failure::{Exit, Result};

/// One of several equal shares of a job, written `I/N` and counted from 1.
#[derive(Clone, Copy)]
pub struct Share {
    number: usize,
    pub of: usize,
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
    /// It is drawn at random, and each share's manifest repeats it. It is the file's appendix.
    #[serde(skip)]
    id: Option<u128>,
}

/// Where one chain belongs, and which keys it is to have.
pub struct Slot {
    pub archive: Archive,
    pub keys: Fences,
    /// The cluster and the id of its division, if it is a share.
    division: Option<(ClusterId, Option<u128>)>,
}

impl Slot {
    /// Returns that of a backup which is not shared.
    pub fn whole(archive: &Archive) -> Slot {
        Slot { archive: archive.clone(), keys: Fences::all(), division: None }
    }

    pub fn division(&self) -> Option<u128> {
        self.division?.1
    }

    /// Returns the manifest of the backup that has been begun here, and fails if that does not belong here.
    pub fn manifest(&self) -> Result<Option<Manifest>> {
        let Some(manifest) = self.archive.manifest()? else { return Ok(None) };
        self.admit(manifest.origin.cluster, &manifest.keys(), manifest.division()).map(|()| Some(manifest))
    }

    pub(super) fn open(&self) -> Result<Chain> {
        let chain = Chain::open(&self.archive)?;
        // A share's own folder can be read by itself, as a partial backup.
        if self.division.is_some() {
            self.admit(chain.base.origin.cluster, &chain.keys, chain.division)?;
        }
        Ok(chain)
    }

    /// Fails unless a backup of this cluster, these keys and this division belongs here. A share that an earlier release began
    /// names no division.
    fn admit(&self, cluster: ClusterId, keys: &Fences, division: Option<u128>) -> Result {
        let is_other = |(of, id)| of != cluster || (division.is_some() && division != id);
        if *keys == self.keys && !self.division.is_some_and(is_other) {
            return Ok(());
        }
        let shown = self.archive.show();
        Err(Exit::BadInput.because(match self.division {
            None => format!("{shown} holds one share of a backup. Name the whole backup, with --share."),
            Some(_) => format!(
                "{shown} is a share of another backup, so the shares may not cover all keys. They must all be made in one place. \
                 `restore --merge --partial` of each share's folder gives back what that holds."
            ),
        }))
    }
}

impl Archive {
    /// Returns the slot of each share, or only its own if the backup is not shared.
    pub fn shares(&self) -> Result<Vec<Slot>> {
        Ok(self.division()?.map_or_else(
            || vec![Slot::whole(self)],
            |division| (1..=division.keys.len()).map(|number| self.slot(&division, number)).collect(),
        ))
    }

    /// Returns the slot of one share. If nobody has divided the keys yet, it does so by `cuts`.
    pub fn join(&self, share: Share, cluster: ClusterId, cuts: &BTreeSet<Key>) -> Result<Slot> {
        let refuse =
            |problem: String| Err(Exit::BadInput.because(format!("{problem}. Nothing was changed.")));
        self.make()?;
        // Another computer may divide the keys at any moment, so what else is here is looked at first.
        let occupant = self.occupant()?;
        let division = match self.division()? {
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
                let division = Division { cluster, keys, id: Some(rand::random()) };
                self.write_note(SHARES, &(&division, division.id), Clash::Fail)?;
                self.division()?.ok_or_else(|| self.has_other_writer())?
            }
        };
        match division {
            Division { cluster: other, .. } if other != cluster => {
                refuse(format!("{} holds a backup of another cluster, {other}", self.show()))
            }
            Division { keys, .. } if keys.len() != share.of => {
                refuse(format!("the backup in {} has {} shares", self.show(), keys.len()))
            }
            division => Ok(self.slot(&division, share.number)),
        }
    }

    fn division(&self) -> Result<Option<Division>> {
        let read = self.read(SHARES).and_then(|file| file.decode_with_appendix(CHAIN));
        self.if_present(SHARES, read.map(|(division, id)| Division { id, ..division }))
    }

    fn slot(&self, Division { cluster, keys, id }: &Division, number: usize) -> Slot {
        let archive = self.inner(&format!("share-{number}"));
        Slot { archive, keys: keys[number - 1].clone(), division: Some((*cluster, *id)) }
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
