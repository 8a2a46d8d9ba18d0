//! The calls whose results come a page at a time.

use rightlink_client::{Changes, Error, FeedReader, LazyExport, Pages, Rows};

use crate::frame::Body;

#[expect(clippy::large_enum_variant, reason = "it is kept in a box")]
pub enum Source {
    Scan(Pages),
    Export(LazyExport),
    Feed(FeedReader),
}

impl Source {
    pub async fn next_page(&mut self) -> Result<Option<Body>, Error> {
        Ok(match self {
            Source::Scan(pages) => pages.next_page().await.map_err(|stopped| stopped.error)?.map(rows),
            Source::Export(export) => export.next_page().await?.map(rows),
            Source::Feed(feed) => feed.next_changes().await?.map(update),
        })
    }

    /// Whether it is known that no page follows, which saves a short scan a round trip.
    pub fn is_exhausted(&self) -> bool {
        matches!(self, Source::Scan(pages) if pages.rest().is_none_or(|rest| rest.limit == Some(0)))
    }
}

/// Each row is the length of its key in two bytes, that of its value in four, the key and the value.
fn rows(rows: Rows) -> Body {
    Body::default().bytes(rows.packed())
}

fn update(Changes { page, cursor, held_back, complete_to }: Changes) -> Body {
    Body::default()
        .list(page.iter().flat_map(|page| &page.replaced), Body::range)
        .list(page.iter().flat_map(|page| page.deleted_keys()), Body::bytes)
        .list(page.iter().flat_map(|page| page.entries()), |body, (key, value, revision)| {
            body.bytes(key).bytes(value).number(revision.0)
        })
        .bytes(cursor)
        .list(held_back, |body, (keys, error)| body.range(&keys).bytes(error.reason()))
        .optional_number(complete_to)
}
