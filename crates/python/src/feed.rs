//! The change feed as pages of one `Update` each.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures_util::FutureExt;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};
use rightlink_client::{ChangePage, Error, Step, Steps, Until, Update};
use rightlink_tree::Fences;

use crate::convert::{KeyMaker, named_tuple};
use crate::items::{Fetching, Page, Paged};
use crate::running::Running;

pub struct Changes {
    running: Arc<Running>,
    ranges: Vec<Fences>,
    follows: bool,
    is_from_now: bool,
    /// The one that was given last. After an error, the feed begins again from there.
    cursor: Option<Bytes>,
    steps: Option<Steps>,
    /// A feed that ends reports all of these in its last update.
    held_back: Vec<(Fences, Error)>,
    has_ended: bool,
}

struct Changed {
    page: Option<Box<ChangePage>>,
    cursor: Bytes,
    held_back: Vec<(Fences, Error)>,
    complete_to: Option<SystemTime>,
}

impl Changes {
    pub fn new(
        running: Arc<Running>,
        ranges: Vec<Fences>,
        cursor: Option<Bytes>,
        follows: bool,
        is_from_now: bool,
    ) -> Changes {
        let cursor = cursor.filter(|cursor| !cursor.is_empty());
        Changes {
            running,
            ranges,
            follows,
            is_from_now,
            cursor,
            steps: None,
            held_back: Vec::new(),
            has_ended: false,
        }
    }

    async fn step(&mut self) -> Result<Changed, Error> {
        let steps = match &mut self.steps {
            Some(steps) => steps,
            none => {
                let until = if self.follows { Until::Dropped } else { Until::CaughtUp };
                if self.is_from_now && self.cursor.is_none() {
                    self.cursor = Some(self.running.client.cursor_from_now(&self.ranges).await?.into());
                }
                let feed = self.running.client.changes_in(&self.ranges, self.cursor.as_deref(), until);
                none.insert(feed?.into_steps())
            }
        };
        let Step { update, is_last, complete_to, .. } = steps.next_step().await?;
        let page = match update {
            Some(Update::Page(page)) => Some(page),
            // If no machine answers at all, that is no news of any range.
            Some(Update::HeldBack { error: error @ Error::Refused { kind: None, .. }, .. })
                if steps.drought() >= self.running.settings.timeout =>
            {
                return Err(error);
            }
            Some(Update::HeldBack { keys, error }) => {
                self.held_back.push((keys, error));
                None
            }
            None => None,
        };
        let held_back =
            if self.follows || is_last { std::mem::take(&mut self.held_back) } else { Vec::new() };
        (self.cursor, self.has_ended) = (Some(steps.cursor().clone()), is_last);
        Ok(Changed { page, cursor: steps.cursor().clone(), held_back, complete_to })
    }
}

impl Paged for Changes {
    fn fetch(&mut self) -> Fetching<'_> {
        async {
            if self.has_ended {
                return Ok(None);
            }
            let changed =
                self.step().await.inspect_err(|_| (self.steps, self.held_back) = (None, Vec::new()))?;
            Ok(Some(Box::new(changed) as _))
        }
        .boxed()
    }
}

impl Page for Changed {
    fn items<'py>(&self, py: Python<'py>, keys: &KeyMaker<'py>) -> PyResult<Bound<'py, PyList>> {
        let range = |range: &Fences| {
            named_tuple(
                py,
                "KeyRange",
                (keys.make(&range.low)?, range.high.key().map(|high| keys.make(high)).transpose()?),
            )
        };
        let (replaced, records, held_back) = (PyList::empty(py), PyList::empty(py), PyDict::new(py));
        if let Some(page) = &self.page {
            page.replaced.iter().try_for_each(|keys| replaced.append(range(keys)?))?;
            page.entries().try_for_each(|(key, value, revision)| {
                records.append((keys.make(key)?, value, revision.0))
            })?;
        }
        self.held_back
            .iter()
            .try_for_each(|(keys, error)| held_back.set_item(range(keys)?, error.reason()))?;
        let update = named_tuple(py, "Update", (replaced, records, &self.cursor, held_back))?;
        let since_1970 = self.complete_to.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        update.setattr("_complete_micros", since_1970.map(|span| span.as_micros() as u64))?;
        PyList::new(py, [update])
    }
}
