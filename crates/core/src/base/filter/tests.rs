use super::*;

const VALUE: &str = r#" {"belt": 4, "kg": 2.50, "state": "in \"b\u00e9lt\"", "hand scanner": true, "note": null, "twice": 1,
    "box": {"belt": 9, "inner": 1}, "sscc": 340123451234567890123, "\u0065scaped": -0, "twice": 2} "#;

fn passes(text: &str, parcel: Option<&str>, value: &str) -> bool {
    text.parse::<Filter>().expect(text).passes(parcel.map(str::as_bytes), value.as_bytes())
}

#[test]
fn a_record_passes_if_every_test_holds_and_nothing_is_converted() {
    let holding = r#"parcel^=1Z; id = "1Z 9"; parcel > 1Y and parcel<=1ZZ AND.belt==4; .belt=4.0; .belt >= 4e0; .kg = 2.5; .kg>2
        ; .belt != "4"; .state ^= "in \"bé"; .state < "j"; ."hand scanner" = true; .note = null; .note != false; .twice = 2
        ; .box != 1; .sscc = 340123451234567890123; .escaped = 0; .belt > 3 and .belt < 5"#;
    let failing = r#"parcel ^= Z; parcel = 1Z; .belt = "4"; .belt < "5"; .belt ^= "4"; .belt = 9; .inner = 1; .Belt = 4
        ; .absent != 1; .absent = null; .twice = 1; .sscc = 340123451234567890124; .box > 0; .belt = 4 and .kg < 2.5
        ; .state = "in\" and .belt = 4 and .state != \"""#;
    for (texts, expected) in [(holding, true), (failing, false)] {
        texts.split(';').for_each(|text| assert_eq!(passes(text, Some("1Z 9"), VALUE), expected, "{text}"));
    }
    assert!(!passes("parcel != 1Z", None, VALUE) && passes("parcel = 1Z", Some("1Z"), "no JSON"));
}

#[test]
fn only_a_whole_object_has_fields_however_deep_it_is() {
    for value in ["", "belt 4", "[4]", r#"{"belt":4"#, r#"{"belt":4} {}"#, r#"{"belt":4,}"#, r#"{"belt":04}"#]
    {
        assert!(!passes(".belt = 4", None, value) && !passes(".belt != 4", None, value), "{value}");
    }
    let deep = "[".repeat(30_000) + &"]".repeat(30_000);
    assert!(passes(
        ".belt = 4 and .deep != 1",
        None,
        &format!(r#"{{"other":{deep},"deep":{deep},"belt":4}}"#)
    ));
}

#[test]
fn a_bad_filter_is_told_what_it_lacks_and_where() {
    for (text, words) in [
        (" ", "name of a field, at its end"),
        ("belt = 4", "name of a field, at `belt = 4`"),
        (".box.belt = 9", "one of = != < <= > >= ^= at `.belt = 9`"),
        (".state = in", "true, false or null at `in`"),
        (".belt = 007", "at `007`"),
        (".belt = NaN", "at `NaN`"),
        (".belt = [4]", "at `[4]`"),
        (".belt ^= 4", "text in double quotes at `4`"),
        (".sorted > true", "a number or text in double quotes at `true`"),
        (".state = \"in", "at `\\\"in`"),
        (".belt = 4 or .belt = 5", "`and` at `or .belt = 5`"),
        (".belt = 4 .kg = 5", "`and` at `.kg = 5`"),
        (".belt = 4 and", "at its end"),
        ("parcel = '1Z'", "double quotes, at `\\'1Z\\'`"),
        ("parcel = 1Z*", "`and` at `*`"),
        ("parcel = 1Z; $(reboot)\x1b", "`and` at `; $(reboot)\\u{1b}`"),
        (&[".a = 1"; 17].join(" and "), "at most 16 tests"),
        (&format!("parcel = {}", "1".repeat(2040)), "the limit is 2048"),
    ] {
        let problem = text.parse::<Filter>().expect_err(text);
        assert!(problem.contains(words), "{text}: {problem}");
    }
}

#[test]
fn no_text_makes_the_parser_panic() {
    let pieces = [
        "parcel", ".", "é", " ", "and", "=", "^=", "<", "\"", "\\", "\\ud800", "4", "-", "e", "null", "[",
        "\u{a0}",
    ];
    let mut rng = fastrand::Rng::with_seed(1);
    let texts = (0..100_000)
        .map(|_| String::from_iter((0..rng.usize(1..9)).map(|_| pieces[rng.usize(..pieces.len())])));
    let sound = texts.filter_map(|text| text.parse::<Filter>().ok());
    assert!(sound.inspect(|filter| _ = filter.passes(Some(b"4"), VALUE.as_bytes())).count() > 0);
}

#[test]
fn the_sieve_drops_no_record_that_would_pass() {
    let names = [r#""a""#, r#"",""#, r#""""#, r#"":""#, r#""\u0061""#, r#""\"""#];
    let given = ["4", "-4.0e+0", r#""4""#, r#""a""#, r#"",""#, r#""\u0034""#, "null", "true"];
    let values = [&given[..], &["[4]", r#"{"a":4}"#, "{}"]].concat();
    let (mut rng, mut passed, mut sieved) = (fastrand::Rng::with_seed(1), 0, 0);
    let mut any = |choices: &[&'static str]| choices[rng.usize(..choices.len())];
    for _ in 0..50_000 {
        let text = [".", any(&names), any(&["=", "!=", "<=", "^="]), any(&given)].concat();
        let Ok(Filter { tests: Some(tests), .. }) = text.parse() else { continue };
        let fields =
            [(); 3].map(|()| [any(&names), any(&[":", " :\n\t"]), any(&values), any(&["", "\r"])].concat());
        let value = format!("{{{}}}", fields.join(","));
        let (may_pass, passes) =
            (tests.fields_may_pass(value.as_bytes(), &mut 0), tests.fields_pass(value.as_bytes()));
        assert!(may_pass || !passes, "{text} of {value}");
        (passed, sieved) = (passed + usize::from(passes), sieved + usize::from(!may_pass));
    }
    assert!(passed > 1000 && sieved > 1000, "{passed} passed, and {sieved} were dropped");
}
