//! Taking in the outcomes of reads, and dropping the pages that nobody comes back for.

use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::Records;

use super::{LEAST_UNCLAIMED_BYTES, Pages};
use crate::Time;
use crate::base::planted::planted;
use crate::storage::PageId;
use crate::storage::segment::{PagePart, PartsRead};

impl Pages {
    /// Takes in the outcome of a read. Returns whether it has found damage that was not yet known.
    pub fn handle_read(&mut self, now: Time, id: PageId, records: Option<Records>) -> bool {
        let began = self.end_read(now, id);
        self.damaged_parts.remove(&id);
        if self.canary.take_if(|canary| canary.id() == id).is_some() {
            self.canary_read_at = began;
            self.failed_reads = if records.is_some() { 0 } else { self.failed_reads };
            return false;
        }
        let Some(records) = records.or_else(|| planted!(ServeDamagedPage).then(Records::default)) else {
            return self.note_damage(id);
        };
        self.failed_reads = self.failed_reads.saturating_sub(1);
        self.damaged.remove(&id);
        self.arrived_growth_bytes += records.memory();
        self.arrived.insert(id, (Arc::new(records), now));
        false
    }

    /// Does the same for a page that was read as it is encoded.
    pub fn handle_encoded(&mut self, now: Time, id: PageId, page: Option<Bytes>) -> bool {
        let is_sound = page.is_some();
        self.arrived_encoded.extend(page.map(|page| (id, (page, now))));
        self.handle_checked(now, id, is_sound)
    }

    /// Does the same for excerpts.
    pub fn handle_excerpts(&mut self, now: Time, id: PageId, parts: Option<Vec<PagePart>>) -> bool {
        let is_sound = parts.is_some();
        parts.into_iter().for_each(|parts| self.excerpts.handle_read(id, parts, now));
        self.handle_checked(now, id, is_sound)
    }

    /// Does the same for a page that was scrubbed.
    pub fn handle_scrubbed(&mut self, now: Time, id: PageId, is_sound: bool) -> bool {
        if is_sound {
            self.damaged.remove(&id);
        }
        self.handle_checked(now, id, is_sound)
    }

    fn handle_checked(&mut self, now: Time, id: PageId, is_sound: bool) -> bool {
        self.end_read(now, id);
        self.failed_reads = self.failed_reads.saturating_sub(is_sound.into());
        !is_sound && self.note_damage(id)
    }

    /// Does the same for a read of some parts. That those are sound does not show that the page is.
    pub fn handle_parts(&mut self, now: Time, id: PageId, parts: PartsRead) -> bool {
        self.end_read(now, id);
        if let Some(hang) = self.hangs.get_mut(&id) {
            parts
                .sound
                .iter()
                .map(|part| &part.fences)
                .chain(&parts.damaged)
                .for_each(|leaf| hang.handle_read(leaf));
        }
        let asked = self.asked_parts.remove(&id).unwrap_or_default();
        for part in parts.sound {
            if self.arrived_parts.has_room() || asked.iter().any(|asked| part.fences.covers(asked.point())) {
                self.arrived_parts.insert(id, part, now);
            }
        }
        if parts.damaged.is_empty() {
            self.failed_reads = self.failed_reads.saturating_sub(1);
            return false;
        }
        self.damaged_parts.entry(id).or_default().extend(parts.damaged);
        self.note_damage(id)
    }

    /// Returns when the read began.
    fn end_read(&mut self, now: Time, id: PageId) -> Time {
        self.requests.end(id);
        let began = self.reading.remove(&id).or_else(|| self.stuck.remove(&id)).unwrap_or_default();
        if !self.stuck.contains_key(&id) {
            self.hangs.remove(&id);
        }
        (self.served_up_to, self.progress_at) = (self.served_up_to.max(began), now);
        began
    }

    /// Drops the oldest of the pages that are at hand, until they take no more than the machine has to spare. A second of reading
    /// can leave a hundred megabytes of them. Large reads then keep to that memory too.
    pub fn fit_into(&mut self, spare_bytes: usize) {
        self.spare_bytes = spare_bytes;
        // Whoever is waiting for the others may not have had a turn yet.
        let ticked_at = self.ticked_at;
        self.shed(spare_bytes, |_, at| at < ticked_at);
    }

    /// Keeps about `most_bytes` of the pages that are unclaimed, to judge by when each came or was last asked for.
    pub(super) fn shed(&mut self, most_bytes: usize, is_unclaimed: impl Fn(&Records, Time) -> bool) {
        self.arrived_growth_bytes = 0;
        let most_bytes = most_bytes.max(LEAST_UNCLAIMED_BYTES);
        if self.arrived.values().map(|(page, _)| page.memory()).sum::<usize>() <= most_bytes {
            return;
        }
        let unclaimed = self.arrived.iter().filter(|(_, (page, at))| is_unclaimed(page, *at));
        let mut by_age = Vec::from_iter(unclaimed.map(|(&id, (page, at))| (*at, id, page.memory())));
        by_age.sort_unstable();
        let mut kept_bytes = 0;
        for (_, id, bytes) in by_age.into_iter().rev() {
            if kept_bytes >= most_bytes {
                self.arrived.remove(&id);
            }
            kept_bytes += bytes;
        }
    }
}
