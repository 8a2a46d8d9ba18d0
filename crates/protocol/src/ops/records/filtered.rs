//! Filtering a scan. It reads one plain page and then drops rows, so it examines no more than any scan does, and the argument for
//! scans holds as it is.

use bytes::Bytes;
use rightlink_core::base::filter::Filter;
use rightlink_tree::{Key, RowsBuilder};
use rightlink_wire::{FailureKind, Filtered, Op, Outcome, Page, Scan, parcel_of, split_timed};

use super::read::Miss;

/// One test that few records pass gets through a whole page with this. Many tests would hold the machine up for milliseconds.
const WORK_A_PAGE: usize = Scan::MAX_BYTES as usize;

/// Answers the request, with the page that `read_page` gives for a plain scan.
#[inline(never)]
pub fn read(
    request: &Filtered,
    read_page: impl FnOnce(&Op) -> Result<Outcome, Miss>,
) -> Result<Outcome, Miss> {
    let Filtered { scan, tests, wants_only_keys } = request;
    let filter = match tests.parse::<Filter>() {
        Ok(filter) if filter.tests_parcel() && split_timed(&scan.from).is_none() => {
            Err(Filter::NO_PARCELS.into())
        }
        parsed => parsed,
    };
    let filter = match filter {
        Ok(filter) => filter,
        Err(problem) => return Ok(Outcome::failed(FailureKind::Invalid, problem)),
    };
    // The limits are those of the answer. A client begins with small ones, and raises them only after full answers.
    let max_rows = if filter.has_tests() { 0 } else { scan.max_rows };
    let Page { rows: examined, mut cursor } =
        match read_page(&Op::Scan(Scan { max_rows, max_bytes: 0, ..scan.clone() }))? {
            Outcome::Page(page) => page,
            refusal => return Ok(refusal),
        };
    let (mut rows, mut examined, mut work) = (RowsBuilder::default(), examined.iter(), 0);
    while let Some((key, value)) = examined.next() {
        if filter.passes_counting(split_timed(key).and_then(|(_, key)| parcel_of(key)), value, &mut work) {
            rows.push(key, if *wants_only_keys { &[] } else { value });
        }
        let is_done =
            rows.rows() >= scan.row_limit() || rows.bytes() >= scan.byte_limit() || work >= WORK_A_PAGE;
        if is_done && examined.next().is_some() {
            cursor = Some(if scan.reverse { Bytes::copy_from_slice(key) } else { Key::after(key).into() });
            break;
        }
    }
    Ok(Outcome::Page(Page { rows: rows.finish(), cursor }))
}

#[test]
fn a_page_ends_sooner_the_more_work_its_filter_is() {
    let mut rows = RowsBuilder::default();
    (0..2000u32)
        .for_each(|number| rows.push(&number.to_be_bytes(), format!("{:100}", r#"{"belt":4}"#).as_bytes()));
    let page = Page { rows: rows.finish(), cursor: None };
    let cursor_of = |tests: String| {
        let scan = Scan { max_bytes: 4096, ..Scan::of(&rightlink_tree::Fences::all()) };
        let whole = |op: &Op| {
            assert_eq!(op.scan().map(Scan::byte_limit), Some(Scan::MAX_BYTES as usize));
            Ok(Outcome::Page(page.clone()))
        };
        let Ok(Outcome::Page(page)) = read(&Filtered { scan, tests, wants_only_keys: false }, whole) else {
            panic!()
        };
        page.cursor.map(|cursor| (page.rows.len(), cursor.to_vec()))
    };
    assert_eq!(cursor_of(".belt = 5".into()), None);
    assert_eq!(cursor_of(".belt = 4".into()), Some((38, vec![0, 0, 0, 37, 0])));
    assert_eq!(cursor_of(".belt = 4 and ".repeat(15) + ".belt = 5"), Some((0, vec![0, 0, 0, 163, 0])));
}
