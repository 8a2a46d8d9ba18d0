//! Finding the points of a backup that is still growing, without listing its files.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use rightlink_protocol::TimeOfDay;
use rightlink_protocol::roster::{BackupPoint, Source};

use crate::archive::chain::{Chain, Link};
use crate::archive::layers::{STACK_BYTES, weight};
use crate::archive::view::{Backup, Claim};
use crate::archive::{Archive, describe_gaps};
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::wall_clock;

/// A standby that is behind goes on in steps of about this size, so that its readers see it catch up.
const STEP_BYTES: u64 = 256 << 20;
/// So many links are asked for at once, at most.
const READ_AHEAD: u64 = 32;
/// A first point is looked for among so many of the last links. If none is one, it is better to wait for the next.
const SEARCH: u64 = 1000;

/// What it takes to choose a link as a point.
#[derive(Clone, Copy)]
struct Mark {
    /// A standby may stop at a link that has this, if every other share has one with the same. It rises from link to link.
    moment: Option<u64>,
    has_changes: bool,
    bytes: u64,
    weight: u64,
}

impl Mark {
    fn of(link: &Link, is_shared: bool) -> Mark {
        let note = link.site.as_ref().filter(|note| Claim::of(link).is_consistent && note.doubts.is_empty());
        Mark {
            moment: note.and_then(|note| if is_shared { Some(note.round?.0) } else { Some(link.number) }),
            has_changes: !(link.parts.is_empty()
                && link.replaced.is_empty()
                && link.causes.erased.is_empty()),
            bytes: link.parts.iter().map(|part| part.entry.bytes).sum(),
            weight: weight(&link.parts),
        }
    }
}

pub struct Trail {
    pub backup: Backup,
    pub source: Source,
    /// For each share, the links that have been read and not passed.
    marks: Vec<BTreeMap<u64, Mark>>,
}

impl Trail {
    pub fn open(root: &Archive) -> Result<Trail> {
        let backup = Backup::glance(root)?;
        let origin = backup.origin();
        if let Some(gaps) = describe_gaps(&backup.gaps()) {
            return Err(Exit::BadInput.because(format!("the {origin} is partial. It {gaps}")));
        }
        let began = TimeOfDay(origin.began.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64);
        let source = Source { cluster: origin.cluster, began, place: root.show() };
        Ok(Trail { marks: vec![BTreeMap::new(); backup.0.len()], backup, source })
    }

    pub fn is(&self, source: &Source) -> bool {
        (self.source.cluster, self.source.began) == (source.cluster, source.began)
    }

    /// Whether the links after this point are all there still.
    pub fn continues(&self, point: &BackupPoint) -> bool {
        let chains = &self.backup.0;
        chains.len() == point.links.len()
            && chains.iter().zip(&point.links).all(|(chain, &at)| chain.base.number <= at)
    }

    /// Returns the next point after `from`, which is as late as one step allows, and at most `limit`.
    pub fn next(
        &mut self,
        from: &BackupPoint,
        limit: Option<&[u64]>,
        crew: &Crew,
    ) -> Result<Option<Vec<u64>>> {
        let shares = self.marks.len();
        self.marks.iter_mut().zip(&from.links).for_each(|(marks, at)| *marks = marks.split_off(&(at + 1)));
        let (mut numbers, mut moments, mut weights) =
            (from.links.clone(), vec![None; shares], vec![0; shares]);
        let (mut found, mut bytes) = (None, 0);
        loop {
            // The share that is furthest behind goes on by one link.
            let share = (0..shares).min_by_key(|&share| moments[share]).expect("there is a share");
            let (number, marks) = (numbers[share] + 1, &mut self.marks[share]);
            if limit.is_some_and(|limit| number > limit[share]) {
                return Ok(found);
            } else if !marks.contains_key(&number) {
                // It reads further ahead the more it has found.
                let ahead = (number - from.links[share] - 1).clamp(1, READ_AHEAD);
                let links = self.backup.0[share].links_from(number, ahead, crew)?;
                marks.extend(links.iter().map(|link| (link.number, Mark::of(link, shares > 1))));
            }
            let Some(mark) = marks.get(&number) else { return Ok(found) };
            (numbers[share], moments[share]) = (number, mark.moment);
            (bytes, weights[share]) = (bytes + mark.bytes, weights[share] + mark.weight);
            if found.is_some() && (bytes > STEP_BYTES || weights[share] > STACK_BYTES) {
                return Ok(found);
            } else if mark.moment.is_some() && moments.iter().all(|&moment| moment == mark.moment) {
                found = Some(numbers.clone());
            }
        }
    }

    /// Returns the last link of each share, as they are now.
    pub fn ends(&mut self) -> Result<Vec<u64>> {
        self.backup.0.iter_mut().map(|chain| chain.find_end().map(|()| chain.last)).collect()
    }

    /// Returns the last links, up to `ends`, that are of this point's generation.
    pub fn ends_of_generation(&self, point: &BackupPoint, ends: &[u64]) -> Result<Vec<u64>> {
        let search = |chain: &Chain, mut low: u64, mut high: u64| {
            while low < high {
                let middle = (low + high).div_ceil(2);
                match chain.link(middle)?.site.is_some_and(|note| note.generation > point.generation) {
                    true => high = middle - 1,
                    false => low = middle,
                }
            }
            Ok(low)
        };
        let spans = self.backup.0.iter().zip(point.links.iter().zip(ends));
        spans.map(|(chain, (&low, &high))| search(chain, low, high)).collect()
    }

    /// Returns the last consistent point up to these links, and whether it lacks any change that they have. It looks no further back
    /// than a point that is `known`.
    pub fn last_point(&self, ends: &[u64], known: Option<&[u64]>) -> Result<Option<(Vec<u64>, bool)>> {
        let (chains, mut numbers, mut lacks_changes) = (&self.backup.0, ends.to_vec(), false);
        let mark_of =
            |share: usize, number| Result::Ok(Mark::of(&chains[share].link(number)?, chains.len() > 1));
        let mut marks =
            ends.iter().enumerate().map(|(share, &end)| mark_of(share, end)).collect::<Result<Vec<_>>>()?;
        while known != Some(&numbers)
            && marks.iter().any(|mark| mark.moment.is_none() || mark.moment != marks[0].moment)
        {
            let least = |share: usize| {
                known.map_or(chains[share].base.number.max(ends[share].saturating_sub(SEARCH)), |known| {
                    known[share]
                })
            };
            // The share that is furthest ahead goes back by one link.
            let may_go_back = (0..chains.len()).filter(|&share| numbers[share] > least(share));
            let Some(share) = may_go_back.max_by_key(|&share| marks[share].moment.unwrap_or(u64::MAX)) else {
                return Ok(None);
            };
            (numbers[share], lacks_changes) = (numbers[share] - 1, lacks_changes || marks[share].has_changes);
            marks[share] = mark_of(share, numbers[share])?;
        }
        Ok(Some((numbers, lacks_changes)))
    }

    /// Returns the point that these links make, and the one of them that knows most of the cluster's settings.
    pub fn describe(&self, numbers: &[u64]) -> Result<(BackupPoint, Link)> {
        let links = self.backup.0.iter().zip(numbers).map(|(chain, &number)| chain.link(number));
        let links = links.collect::<Result<Vec<_>>>()?;
        let notes = links.iter().map(|link| link.site.as_ref()).collect::<Option<Vec<_>>>();
        let notes = notes.ok_or_else(|| {
            Exit::Refused.because("the backup's last link is of an earlier format or release.")
        })?;
        let complete_to = links.iter().map(|link| link.point.complete_to).min().expect("there is a share");
        let point = BackupPoint {
            links: numbers.into(),
            complete_to: TimeOfDay(
                complete_to.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
            ),
            generation: notes.iter().map(|note| note.generation).max().expect("there is a share"),
            closed_in: notes[0]
                .closed_in
                .filter(|&turn| notes.iter().all(|note| note.closed_in == Some(turn))),
        };
        let newest = links.into_iter().max_by_key(|link| link.tables.as_ref().map(|tables| tables.edition));
        Ok((point, newest.expect("there is a share")))
    }

    /// Says why there is no point after this one. It fails if the backup has changed in a way that it must be opened again for.
    pub fn explain_stall(&mut self, root: &Archive, point: &BackupPoint) -> Result<String> {
        if !Trail::open(root).is_ok_and(|now| now.is(&self.source) && now.continues(point)) {
            return Err(Exit::Refused
                .because(format!("{} no longer has the links that were being followed.", root.show())));
        }
        let (since, ends) = (wall_clock::show(point.complete_to), self.ends()?);
        for ((chain, &at), end) in self.backup.0.iter().zip(&point.links).zip(&ends) {
            // This names a link that has been lost.
            if at < *end {
                chain.link(at + 1)?;
            }
            let ended = chain.link(at)?.point.ended;
            if let Some(trouble) = chain.archive.trouble()?.filter(|trouble| trouble.since > ended) {
                return Ok(format!(
                    "the backup has no consistent point after {since}. The first site says: {}",
                    trouble.text
                ));
            }
        }
        Ok(format!(
            "the backup has no consistent point after {since}. See that cluster {} is up, and that `rightlink backup --follow` is \
             running there.",
            self.source.cluster
        ))
    }
}
