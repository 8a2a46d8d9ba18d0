//! The change feed as pages of one `Update` each.

use futures_util::FutureExt;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};
use rightlink_client::{Changes, FeedReader, Fences};

use crate::convert::{KeyMaker, class};
use crate::items::{Fetching, Page, Paged};

impl Paged for FeedReader {
    fn fetch(&mut self) -> Fetching<'_> {
        async { Ok(self.next_changes().await?.map(|changes| Box::new(changes) as _)) }.boxed()
    }
}

impl Page for Changes {
    fn items<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        let (keys, key_range) = (KeyMaker::new(py)?, class(py, "KeyRange")?);
        let range = |range: &Fences| {
            key_range
                .call1((keys.make(&range.low)?, range.high.key().map(|high| keys.make(high)).transpose()?))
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
        let update = class(py, "Update")?.call1((replaced, records, &self.cursor, held_back))?;
        update.setattr("_complete_micros", self.complete_to)?;
        PyList::new(py, [update])
    }
}
