//! The other side of two trade-offs: `LOG=raft-engine` and `PAGES=redb`.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;

use raft_engine::{Command, Engine, ReadableSize};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use rightlink_disk::store::page;
use rightlink_disk::{DiskError, Options};
use rightlink_protocol::storage::*;
use twox_hash::XxHash3_64;

type OnEvent = Arc<dyn Fn(Result<DiskEvent, DiskError>) + Send + Sync>;

pub struct Disk {
    own: Arc<rightlink_disk::Disk>,
    log: Option<mpsc::Sender<LogBatch>>,
    store: Option<(mpsc::Sender<StoreWrite>, Vec<mpsc::Sender<PageId>>)>,
    covered: Arc<std::sync::Mutex<(u64, u64)>>,
}

impl Disk {
    pub fn open(
        dir: &Path,
        options: Options,
        on_event: impl Fn(Result<DiskEvent, DiskError>) + Send + Sync + 'static,
    ) -> Result<(Disk, Recovered), DiskError> {
        let on_event: OnEvent = Arc::new(on_event);
        // What the last write covers, and what the last finished write covers.
        let covered = Arc::new(std::sync::Mutex::new((0, 0)));
        let (report, seen) = (on_event.clone(), covered.clone());
        let (own, mut recovered) = rightlink_disk::Disk::open(dir, options, move |event| {
            if matches!(event, Ok(DiskEvent::Stored)) {
                let mut seen = seen.lock().unwrap();
                seen.1 = seen.0;
            }
            report(event);
        })?;
        let own = Arc::new(own);
        let is = |name, value| std::env::var(name).is_ok_and(|set| set == value);
        let log = is("LOG", "raft-engine")
            .then(|| raft_log(dir, on_event.clone(), covered.clone(), &mut recovered));
        let store = is("PAGES", "redb").then(|| redb_store(dir, on_event, own.clone(), &mut recovered));
        Ok((Disk { own, log, store, covered }, recovered))
    }

    pub fn submit(&self, request: DiskRequest) {
        if let DiskRequest::Store(write) = &request {
            self.covered.lock().unwrap().0 = write.covers.unwrap().0;
        }
        match (request, &self.log, &self.store) {
            (DiskRequest::Append(batch), Some(log), _) => log.send(batch).unwrap(),
            (DiskRequest::Store(write), _, Some((store, _))) => store.send(write).unwrap(),
            (DiskRequest::Read(id), _, Some((_, readers))) => readers[id.0 as usize % 2].send(id).unwrap(),
            (request, ..) => self.own.submit(request),
        }
    }
}

struct Entries;

impl raft_engine::MessageExt for Entries {
    type Entry = protobuf::well_known_types::BytesValue;

    fn index(entry: &Self::Entry) -> u64 {
        u64::from_le_bytes(entry.value[..8].try_into().unwrap())
    }
}

fn raft_log(
    dir: &Path,
    on_event: OnEvent,
    covered: Arc<std::sync::Mutex<(u64, u64)>>,
    recovered: &mut Recovered,
) -> mpsc::Sender<LogBatch> {
    let engine = Arc::new(
        Engine::open(raft_engine::Config {
            dir: dir.join("raft").to_str().unwrap().to_owned(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize::mb(8),
            purge_threshold: ReadableSize::mb(64),
            enable_log_recycle: true,
            ..Default::default()
        })
        .unwrap(),
    );
    for index in engine.first_index(1).unwrap_or(1)..=engine.last_index(1).unwrap_or(0) {
        recovered.log.push(engine.get_entry::<Entries>(1, index).unwrap().unwrap().value.into());
    }
    let (purge, purges) = mpsc::channel();
    let purger = engine.clone();
    thread::spawn(move || purges.iter().for_each(|()| drop(purger.purge_expired_files().unwrap())));
    let (sender, queue) = mpsc::channel::<LogBatch>();
    thread::spawn(move || {
        let (mut compacted, mut write) = (0, raft_engine::LogBatch::default());
        while let Ok(first) = queue.recv() {
            let mut last = first.seq;
            let entries: Vec<_> = std::iter::once(first)
                .chain(queue.try_iter().take(60))
                .map(|batch| {
                    last = batch.seq;
                    let value = [&batch.seq.0.to_le_bytes()[..], &batch.bytes].concat();
                    protobuf::well_known_types::BytesValue { value, ..Default::default() }
                })
                .collect();
            write.add_entries::<Entries>(1, &entries).unwrap();
            let index = covered.lock().unwrap().1.min(last.0);
            if index > compacted {
                write.add_command(1, Command::Compact { index });
            }
            engine.write(&mut write, true).unwrap();
            on_event(Ok(DiskEvent::Logged(last)));
            if index > std::mem::replace(&mut compacted, index) {
                purge.send(()).unwrap();
            }
        }
    });
    sender
}

const PAGES: TableDefinition<u64, &[u8]> = TableDefinition::new("pages");
/// Lets a restart list the pages without reading them all.
const IDS: TableDefinition<u64, ()> = TableDefinition::new("ids");
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

fn redb_store(
    dir: &Path,
    on_event: OnEvent,
    own: Arc<rightlink_disk::Disk>,
    recovered: &mut Recovered,
) -> (mpsc::Sender<StoreWrite>, Vec<mpsc::Sender<PageId>>) {
    let database =
        Arc::new(Database::builder().set_cache_size(8 << 20).create(dir.join("all.redb")).unwrap());
    let snapshot = database.begin_read().unwrap();
    if let (Ok(ids), Ok(rows)) = (snapshot.open_table(IDS), snapshot.open_table(ROWS)) {
        recovered.pages = ids.iter().unwrap().map(|id| PageId(id.unwrap().0.value())).collect();
        let rows = rows.iter().unwrap().map(Result::unwrap);
        recovered.rows = rows.map(|(key, value)| (key.value().to_vec(), value.value().to_vec())).collect();
    }
    let readers = (0..2).map(|_| {
        let ((sender, queue), database, on_event) =
            (mpsc::channel::<PageId>(), database.clone(), on_event.clone());
        thread::spawn(move || {
            for id in queue {
                let pages = database.begin_read().unwrap().open_table(PAGES).unwrap();
                let bytes = pages.get(id.0).unwrap().unwrap();
                let (body, sum) = bytes.value().split_last_chunk().unwrap();
                assert_eq!(XxHash3_64::oneshot_with_seed(id.0, body).to_le_bytes(), *sum);
                on_event(Ok(DiskEvent::Read(id, page::decode(body))));
            }
        });
        sender
    });
    let readers = readers.collect();
    let (sender, queue) = mpsc::channel::<StoreWrite>();
    thread::spawn(move || {
        let mut bytes = Vec::new();
        for write in queue {
            let mut transaction = database.begin_write().unwrap();
            transaction.set_quick_repair(true);
            let mut pages = transaction.open_table(PAGES).unwrap();
            let (mut ids, mut rows) =
                (transaction.open_table(IDS).unwrap(), transaction.open_table(ROWS).unwrap());
            for (id, records) in &write.pages {
                bytes.clear();
                page::encode(records, &mut bytes);
                bytes.extend(XxHash3_64::oneshot_with_seed(id.0, &bytes).to_le_bytes());
                pages.insert(id.0, &bytes[..]).unwrap();
                ids.insert(id.0, ()).unwrap();
            }
            for id in &write.free {
                pages.remove(id.0).unwrap();
                ids.remove(id.0).unwrap();
            }
            for (key, value) in &write.rows {
                match value {
                    Some(value) => drop(rows.insert(&key[..], &value[..]).unwrap()),
                    None => drop(rows.remove(&key[..]).unwrap()),
                }
            }
            drop((pages, ids, rows));
            transaction.commit().unwrap();
            // This writes the stamp, frees our own log, and reports the write.
            own.submit(DiskRequest::Store(StoreWrite { covers: write.covers, ..StoreWrite::default() }));
        }
    });
    (sender, readers)
}
