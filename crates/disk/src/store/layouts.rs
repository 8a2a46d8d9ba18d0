//! The thread that merges and compresses new segments. That takes milliseconds, for which neither requests nor checkpoints should wait.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread::JoinHandle;

use rightlink_protocol::storage::segment::LayoutRequest;
use rightlink_protocol::storage::{DiskEvent, PageId};

use super::segment;
use crate::context::Context;
use crate::error::Result;

pub(crate) struct Layouts {
    queue: Sender<(PageId, Box<LayoutRequest>)>,
    thread: JoinHandle<()>,
}

impl Layouts {
    pub fn start(context: &Arc<Context>) -> Result<Layouts> {
        let ((queue, requests), shared) = (mpsc::channel::<(PageId, Box<LayoutRequest>)>(), context.clone());
        let work = move || {
            for (id, request) in requests {
                let (page, layout) = request.carry_out(|records, limits| {
                    let mut page = Vec::new();
                    segment::encode(records, limits, &mut page);
                    page.into()
                });
                shared.report(DiskEvent::LaidOut(id, page, layout));
            }
            Ok(())
        };
        Ok(Layouts { queue, thread: context.spawn("layout", work)? })
    }

    pub fn submit(&self, id: PageId, request: Box<LayoutRequest>) {
        // The queue closes only after the thread has reported a failure.
        drop(self.queue.send((id, request)));
    }

    pub fn stop(self) {
        drop(self.queue);
        let _ = self.thread.join();
    }
}
