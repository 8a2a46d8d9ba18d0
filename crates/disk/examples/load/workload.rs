//! Checkpoints like those of a machine that records scans.

use std::sync::Arc;

use rightlink_protocol::storage::{LogSeq, PageId, StoreWrite};
use rightlink_tree::{Record, Records};

const DEPOTS: u64 = 200;
pub const VALUE_BYTES: usize = 100;
pub const KEY_BYTES: usize = 20;

pub struct Workload {
    rng: fastrand::Rng,
    leaves: Vec<Arc<Records>>,
    patches: Vec<Arc<Records>>,
    next_id: u64,
    /// Pages that the next checkpoint frees, with their rows.
    doomed: Vec<(PageId, Vec<u8>)>,
    pub lasting: Vec<PageId>,
    /// The keys and values in the lasting pages.
    pub live_bytes: u64,
}

impl Workload {
    pub fn new() -> Workload {
        let mut rng = fastrand::Rng::with_seed(1);
        let leaves = (0..500).map(|_| page(64..256, &mut rng)).collect();
        let patches = (0..50).map(|_| page(1..5, &mut rng)).collect();
        Workload { rng, leaves, patches, next_id: 0, doomed: Vec::new(), lasting: Vec::new(), live_bytes: 0 }
    }

    /// Stores what has been inserted, up to `total_bytes`. Of every twelve pages, one is a patch of a few
    /// records, and one is a leaf that the next checkpoint writes again.
    pub fn checkpoint(&mut self, total_bytes: u64, covers: LogSeq) -> StoreWrite {
        let (free, rows) = self.doomed.drain(..).map(|(id, key)| (id, (key, None))).unzip();
        let mut write = StoreWrite { free, rows, covers: Some(covers), ..StoreWrite::default() };
        while self.live_bytes < total_bytes {
            self.next_id += 1;
            let (id, kind) = (PageId(self.next_id), self.rng.u8(..12));
            let pool = if kind == 0 { &self.patches } else { &self.leaves };
            let records = pool[self.rng.usize(..pool.len())].clone();
            // A patch is for a late record, so its row is among old ones.
            let time = if kind == 0 { self.rng.u64(..id.0) } else { id.0 };
            let key = [self.rng.u64(..DEPOTS), time, id.0].map(u64::to_be_bytes).concat();
            write.rows.push((key.clone(), Some(vec![7; 76])));
            if kind == 1 {
                self.doomed.push((id, key));
            } else {
                self.lasting.push(id);
                self.live_bytes += (records.len() * (KEY_BYTES + VALUE_BYTES)) as u64;
            }
            write.pages.push((id, records));
        }
        write
    }
}

fn page(sizes: std::ops::Range<usize>, rng: &mut fastrand::Rng) -> Arc<Records> {
    let (mut records, mut time, mut value) = (Records::default(), 1u64 << 50, [0; VALUE_BYTES]);
    for _ in 0..rng.usize(sizes) {
        time += rng.u64(1..1000);
        rng.fill(&mut value);
        let key = [&[0, 0, 0, 17][..], &time.to_be_bytes(), &rng.u64(..).to_be_bytes()].concat();
        records.insert(Record::new(&key, Some(&value)));
    }
    Arc::new(records)
}
