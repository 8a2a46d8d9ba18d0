//! A store whose calls the [vigil](crate::vigil) can name while they last.

use std::fs::File;
use std::io;
use std::sync::Arc;

use super::{Clash, Store};
use crate::vigil;

pub struct Watched(pub Arc<dyn Store>);

impl Watched {
    fn during<T>(&self, action: &str, name: &str, work: impl FnOnce() -> T) -> T {
        vigil::during(|| format!("{action} {}", self.show(name)), work)
    }
}

impl Store for Watched {
    fn show(&self, name: &str) -> String {
        self.0.show(name)
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.during("reading", name, || self.0.read(name))
    }

    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()> {
        self.during("writing", name, || self.0.write(name, bytes, clash))
    }

    fn sync(&self) -> io::Result<()> {
        self.during("syncing", "", || self.0.sync())
    }

    fn keep_room(&self) -> io::Result<Option<File>> {
        self.0.keep_room()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.during("removing", name, || self.0.remove(name))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.during("listing", "", || self.0.names())
    }

    fn inner(&self, name: &str) -> Arc<dyn Store> {
        Arc::new(Watched(self.0.inner(name)))
    }

    fn make(&self) -> io::Result<()> {
        self.during("making", "", || self.0.make())
    }

    fn look_again(&self) {
        self.during("opening", "", || self.0.look_again())
    }

    fn lock(&self) -> io::Result<()> {
        self.during("locking", "", || self.0.lock())
    }
}
