//! Counts and exports that are, if their caller asks, made at a snapshot of their own.

use rightlink_tree::Rows;
use rightlink_wire::Grouping;

use crate::{Client, Counts, Error, Export, Filter, Selection};

/// An export that begins when its first page is wanted. It releases any snapshot of its own after the last, or when it is dropped.
pub struct LazyExport {
    client: Client,
    selection: Selection,
    filter: Filter,
    is_consistent: bool,
    export: Option<Export>,
}

impl Client {
    /// Does as [`Client::count_by`], with a filter. If it `is_consistent`, all records are counted as of one moment.
    pub async fn count_as(
        &self,
        selection: Selection,
        filter: Filter,
        grouping: Grouping,
        is_consistent: bool,
    ) -> Result<Counts, Error> {
        if !is_consistent {
            return self.counter(selection, grouping).filtered(filter).finish().await;
        }
        let client = self.at_own_snapshot_of(&selection).await?;
        let counts = client.counter(selection, grouping).filtered(filter).finish().await;
        client.release_own_snapshot().await;
        counts
    }

    /// Does as [`Client::export`], with a filter. If it `is_consistent`, all records are as of one moment.
    pub fn export_as(&self, selection: Selection, filter: Filter, is_consistent: bool) -> LazyExport {
        LazyExport { client: self.clone(), selection, filter, is_consistent, export: None }
    }
}

impl LazyExport {
    /// See [`Export::next_page`].
    pub async fn next_page(&mut self) -> Result<Option<Rows>, Error> {
        if self.is_consistent && self.export.is_none() {
            self.client = self.client.at_own_snapshot_of(&self.selection).await?;
        }
        let export = self
            .export
            .get_or_insert_with(|| self.client.export(self.selection.clone()).filtered(self.filter.clone()));
        let page = export.next_page().await.map_err(|stopped| stopped.error)?;
        if self.is_consistent && page.is_none() {
            self.client.release_own_snapshot().await;
        }
        Ok(page)
    }
}
