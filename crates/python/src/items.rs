//! Iterators over what arrives a page at a time.
//!
//! An iterator keeps its place through any error, cancellation or signal. A page is stored by the very poll that takes it from
//! the client, it is let go only once Python has all its items, and `__next__` runs no Python code after it has taken one.

use std::sync::Arc;

use futures_util::future::{BoxFuture, FutureExt};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use rightlink_client::{Error, Export, Pages, Rows};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::call::Call;
use crate::convert::{KeyMaker, without_collecting};
use crate::fork::Own;
use crate::running::Running;

pub trait Page: Send {
    fn items<'py>(&self, py: Python<'py>, keys: &KeyMaker<'py>) -> PyResult<Bound<'py, PyList>>;
}

pub type Fetching<'a> = BoxFuture<'a, Result<Option<Box<dyn Page>>, Error>>;

pub trait Paged: Send {
    /// Reads the next page, or `None` after the last. If this fails or is dropped, nothing has been skipped.
    fn fetch(&mut self) -> Fetching<'_>;
}

impl Page for Rows {
    fn items<'py>(&self, _: Python<'py>, keys: &KeyMaker<'py>) -> PyResult<Bound<'py, PyList>> {
        keys.list_of(self)
    }
}

impl Paged for Pages {
    fn fetch(&mut self) -> Fetching<'_> {
        async { Ok(self.next_page().await.map_err(|stopped| stopped.error)?.map(|rows| Box::new(rows) as _)) }
            .boxed()
    }
}

impl Paged for Export {
    fn fetch(&mut self) -> Fetching<'_> {
        async { Ok(self.next_page().await.map_err(|stopped| stopped.error)?.map(|rows| Box::new(rows) as _)) }
            .boxed()
    }
}

/// The pages of one scan, export or feed.
#[pyclass(frozen, generic, module = "rightlink._native")]
pub struct Source(Own<(Arc<Mutex<Place>>, Arc<Running>)>);

struct Place {
    /// It is `None` once it has given its last page.
    rest: Option<Box<dyn Paged>>,
    page: Option<Box<dyn Page>>,
}

impl Source {
    /// Without `pages` it is empty.
    pub fn new(running: Arc<Running>, pages: Option<impl Paged + 'static>) -> Source {
        let place = Place { rest: pages.map(|pages| Box::new(pages) as _), page: None };
        Source(Own::new((Arc::new(Mutex::new(place)), running)))
    }

    fn place(&self) -> PyResult<OwnedMutexGuard<Place>> {
        self.0.get()?.0.clone().try_lock_owned().map_err(|_| in_use())
    }
}

/// The items of a source's pages.
#[pyclass(subclass, generic, module = "rightlink._native")]
pub struct Items {
    source: Py<Source>,
    /// What is left of the latest page, with the next item last.
    ready: Vec<Py<PyAny>>,
}

#[pymethods]
impl Items {
    #[new]
    fn new(source: Py<Source>) -> Items {
        Items { source, ready: Vec::new() }
    }

    /// Returns the call that reads the next page, if `__next__` would otherwise block for it.
    fn next_fetch(&mut self, py: Python<'_>) -> PyResult<Option<Call>> {
        if !self.ready.is_empty() {
            return Ok(None);
        }
        let mut place = self.source.get().place()?;
        if let Some(page) = &place.page {
            let client = &self.source.get().0.get()?.1.client;
            let items = without_collecting(py, || page.items(py, &KeyMaker::new(py, Some(client))?))?;
            self.ready = items.iter().rev().map(Bound::unbind).collect();
            place.page = None;
        }
        if !self.ready.is_empty() || place.rest.is_none() {
            return Ok(None);
        }
        let fetch = async move {
            place.page = place.rest.as_mut().expect("it was just seen").fetch().await?;
            if place.page.is_none() {
                place.rest = None;
            }
            Ok(())
        };
        Ok(Some(Call::read(self.source.get().0.get()?.1.clone(), fetch)))
    }

    fn __iter__(this: Py<Items>) -> Py<Items> {
        this
    }

    fn __next__(this: &Bound<'_, Items>) -> PyResult<Option<Py<PyAny>>> {
        let mut items = this.try_borrow_mut().map_err(|_| in_use())?;
        while let Some(mut fetch) = items.next_fetch(this.py())? {
            // Python does not look for signals in a loop such as that of `list`, and no page may be slow enough for `wait` to.
            this.py().check_signals()?;
            fetch.wait(this.py())?;
        }
        Ok(items.ready.pop())
    }
}

fn in_use() -> PyErr {
    PyRuntimeError::new_err("another thread or task is already waiting for this iterator")
}
