//! What `import` makes of each kind of input.

use clap::{Args, Command, FromArgMatches};
use rightlink_client::ScanKey;

use super::fields::Reading;
use super::parse::{self, Line, Parsed};
use crate::notation::{KeyForm, Notation};

fn parsed(input: &str) -> Vec<String> {
    let show = |line: Parsed| match line {
        Ok(Line { number, key, value }) => {
            format!("{number} {} {}", ScanKey::show(&key), value.escape_ascii())
        }
        Err(bad) => format!("{} bad", bad.number),
    };
    read(input.as_bytes(), "").into_iter().map(show).collect()
}

#[test]
fn json_lines_are_numbered_counting_the_blank_ones() {
    let good = r#"{"depot":1,"micros":0,"parcel":"p","value":"v"}"#;
    let input = format!("\u{feff}\n{good}\r\n\n{{\"depot\":1}}\nnonsense\n{good}");
    assert_eq!(
        parsed(&input),
        ["2 1/1970-01-01T00:00:00Z/p v", "4 bad", "5 bad", "6 1/1970-01-01T00:00:00Z/p v"]
    );
}

#[test]
fn csv_takes_quotes_either_kind_of_time_and_a_header_in_any_order() {
    assert_eq!(
        parsed("1,0,p,\"a,\nb\"\n2,2027-01-01T08:00:00Z,q,\n3,noon,r,v\n4,0,s\n5,0,,v\n"),
        ["1 1/1970-01-01T00:00:00Z/p a,\\nb", "3 2/2027-01-01T08:00:00Z/q ", "4 bad", "5 bad", "6 bad"]
    );
    assert_eq!(parsed("value,Parcel,micros,depot\nv,p,0,7\n"), ["2 7/1970-01-01T00:00:00Z/p v"]);
}

#[test]
fn csv_lines_are_numbered_as_an_editor_would() {
    assert_eq!(parsed("depot,time,parcel,value\r\nx\r\n\r\n\r\ny\r\n"), ["2 bad", "5 bad"]);
    assert_eq!(parsed("\nx\n\n\ny"), ["2 bad", "5 bad"]);
}

#[test]
fn a_stray_quote_is_a_bad_line_whatever_follows_it() {
    for later in ["belt", "9\" box", "box 9\"", "\"other", "\"sound\""] {
        for (layout, between) in [("D,0,p,V", 0), ("D,0,p,V", 3), ("D,0,p,V", 200_000), ("V,D,0,p", 0)] {
            let header = layout.replace('V', "value").replace("D,0,p", "depot,time,parcel");
            let values = [&["belt", "\"fragile"][..], &vec!["belt"; between], &[later]].concat();
            let rows = values.iter().map(|value| layout.replace('D', "7").replace('V', value) + "\r\n");
            let outcomes = parsed(&format!("{header}\n{}", rows.collect::<String>()));
            assert_eq!(outcomes[..2], ["2 7/1970-01-01T00:00:00Z/p belt", "3 bad"], "{later} {layout}");
        }
    }
    assert_eq!(parsed("1,0,p,\"last"), ["1 bad"]);
    assert_eq!(parsed("depot,time,parcel,value,\"note\n1,0,p,v,n\n"), ["1 bad"]);
}

#[test]
fn honest_quotes_are_kept() {
    let values = |input| {
        read(str::as_bytes(input), "").into_iter().map(|line| line.unwrap().value).collect::<Vec<_>>()
    };
    assert_eq!(
        values("1,0,p,9\" box\r1,1,p,\"\"\"a\"\"\"\r1,2,p,\"a,\nb,c\""),
        ["9\" box", "\"a\"", "a,\nb,c"]
    );
    assert_eq!(values("value,depot,time,parcel\n\"a,\nb\",1,0,p\n"), ["a,\nb"]);
}

#[test]
fn records_beyond_the_limits_are_bad_lines() {
    assert_eq!(parsed(&format!("1,0,p,{}", "v".repeat(65_537))), ["1 bad"]);
    assert_eq!(parsed(&format!("1,0,{},v", "p".repeat(1024))), ["1 bad"]);
}

fn read(input: &[u8], flags: &str) -> Vec<Parsed> {
    let command = Reading::augment_args(Command::new("import").no_binary_name(true));
    let flags = command.get_matches_from(flags.split_whitespace().map(|flag| flag.replace('_', " ")));
    parse::read(input, &Reading::from_arg_matches(&flags).unwrap()).lines.collect()
}

/// Returns the value of the input's one record, whose key must be the usual one, or else the first fault.
fn value_of(input: impl AsRef<[u8]>, flags: &str) -> Result<String, String> {
    let lines = read(input.as_ref(), flags)
        .into_iter()
        .collect::<Result<Vec<_>, _>>()
        .map_err(|bad| bad.to_string())?;
    let keys: Vec<_> = lines.iter().map(|line| ScanKey::show(&line.key)).collect();
    assert_eq!(keys, ["17/2027-01-02T08:00:00Z/1Z9"], "{}", input.as_ref().escape_ascii());
    Ok(String::from_utf8(lines[0].value.to_vec()).unwrap())
}

/// Writes the usual time for each `@`.
fn dated(input: &str) -> String {
    input.replace('@', "2027-01-02T08:00:00Z")
}

#[test]
fn an_ordinary_file_gives_the_records_of_a_clean_one() {
    let inputs = [
        "17,@,1Z9,Köln",
        "17;@;1Z9;Köln\r",
        "depot\ttime\tparcel\tvalue\n17\t@\t1Z9\tKöln\n\t\t\t\n",
        "DEPOT|Time|Parcel ID|Value\n17|@|1Z9|Köln",
        "\u{feff}sep=;\r\n[Scans], \"January\"\r\n;;;\r\nDepot;Time;Parcel;Value\r\n17;@;1Z9;Köln\r\n;;;\r\n  \r\n",
        "depot, time, parcel, value\n17, @, 1Z9, Köln \n",
        "17, @, \"1Z9\" , \"Köln\" ",
        "17,@,\u{a0}1Z9 ,Köln,,",
        ",depot,time,parcel,value,note\n,17,@,1Z9,Köln,\n\u{feff},depot,time,parcel,value,note\n",
        r#"{"Depot":"17","time":"@","parcel":"1Z9","value":"K\u00f6ln","note":null}"#,
        "\n[\n {\"depot\":17,\"time\":\"@\",\n\"parcel\":\"1Z9\",\"value\":\"Köln\"}\n]\n",
        "{\n\"depot\":17,\"time\":\"@\",\n\"parcel\":\"1Z9\",\"value\":\"Köln\"\n}\n",
    ];
    for input in inputs.map(dated) {
        assert_eq!(value_of(&input, "").as_deref(), Ok("Köln"), "{input}");
        let marked = format!("\u{feff}{}", input.trim_start_matches('\u{feff}'));
        let utf_16: Vec<u8> = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(value_of(utf_16, "").as_deref(), Ok("Köln"), "{input}");
    }
}

#[test]
fn a_value_keeps_its_blanks_and_the_separators_that_the_file_does_not_use() {
    assert_eq!(value_of(dated("17,@,1Z9, a;b;c;d|e\tf "), "").unwrap(), " a;b;c;d|e\tf ");
    assert_eq!(value_of(dated("17;@;1Z9;1,2,3,4,5"), "").unwrap(), "1,2,3,4,5");
    assert_eq!(value_of(dated("17, @, 1Z9, \" a \""), "").unwrap(), " a ");
    let object = dated(r#"{"depot":17,"time":"@","parcel":"1Z9","value":{"g":1.50}}"#);
    assert_eq!(value_of(object, "").unwrap(), r#"{"g":1.50}"#);
}

#[test]
fn an_ambiguous_file_names_the_flag_that_settles_it() {
    let extra_column = "depot,time,parcel,value,belt\n17,@,1Z9,v,4";
    let extra_field = r#"{"depot":17,"time":"@","parcel":"1Z9","value":"v","belt":4}"#;
    let cases = [
        ("17,1798876800,1Z9,v", "--time-unit s", "v"),
        (r#"{"depot":17,"time":1798876800000,"parcel":"1Z9","value":"v"}"#, "--time-unit ms", "v"),
        ("17,2027-01-02 09:00:00,1Z9,v", "--time-zone Europe/Berlin", "v"),
        ("17,2027-01-02,1Z9,v", "--time-zone -08:00", "v"),
        ("17,20270102080000,1Z9,v", "--time-format %Y%m%d%H%M%S --time-zone UTC", "v"),
        ("17,02/01/2027 09:00 +0100,1Z9,v", "--time-format %d/%m/%Y_%H:%M_%z", "v"),
        (extra_column, "--extra-fields drop", "v"),
        (extra_column, "--extra-fields keep", r#"{"value":"v","belt":"4"}"#),
        (extra_field, "--extra-fields keep", r#"{"value":"v","belt":4}"#),
        ("depot,time,parcel,belt\n17,@,1Z9,4", "--extra-fields keep", r#"{"belt":"4"}"#),
    ];
    for (input, flags, value) in cases {
        let problem = value_of(dated(input), "").unwrap_err();
        assert!(problem.contains(flags.split(' ').next().unwrap()), "{problem}");
        assert_eq!(value_of(dated(input), flags).as_deref(), Ok(value), "{input}");
    }
    let legacy = b"17,2027-01-02T08:00:00Z,1Z9,K\xf6ln";
    assert!(value_of(legacy, "").unwrap_err().contains("--encoding"));
    assert!(value_of(legacy, "--encoding utf-8").unwrap_err().contains("--encoding"));
    assert_eq!(value_of(legacy, "--encoding windows-1252").unwrap(), "Köln");
}

#[test]
fn a_local_time_that_a_zone_skips_or_repeats_is_refused() {
    for time in ["2027-03-28 02:30", "2027-10-31 02:30"] {
        let problem = value_of(format!("17,{time},1Z9,v"), "--time-zone Europe/Berlin").unwrap_err();
        assert!(problem.contains("skips or repeats"), "{problem}");
    }
}

#[test]
fn no_record_is_taken_for_a_title() {
    assert_eq!(parsed("Scans\n1,0,p,v\n")[0], "1 bad");
    assert_eq!(parsed("1,noon,p,v\ndepot,time,parcel,value\n1,0,p,v\n")[0], "1 bad");
    assert_eq!(parsed("1,0,p,v\ndepot,time,parcel,value\n2,0,p,v\n").len(), 2);
    assert_eq!(parsed("1,0,p,v\ntime,depot,parcel,value\n")[1], "2 bad");
    assert_eq!(parsed("depot,time,timestamp,parcel,value\n1,0,5,p,v\n"), ["2 bad"]);
}

#[test]
fn lines_may_end_with_a_carriage_return_alone() {
    assert_eq!(parsed("1,0,p,v\r\r1,noon,p,v\r")[1], "3 bad");
    assert_eq!(parsed("{\"depot\":1}\r{\"depot\":1}"), ["1 bad", "2 bad"]);
}

#[test]
fn an_array_that_is_cut_short_is_refused() {
    let good = r#"{"depot":1,"micros":0,"parcel":"p","value":"v"}"#;
    assert_eq!(parsed(&format!("[{good},\n{good},\r\n{{}}]"))[2], "3 bad");
    for ending in ["", ",", ",{\"depot\":", ",5]"] {
        assert_eq!(parsed(&format!("[{good}{ending}"))[1..], ["1 bad"], "{ending}");
    }
    assert!(parsed("[]").is_empty());
}

#[test]
fn whatever_scan_prints_of_a_table_is_read_back_exactly() {
    let timed =
        [ScanKey::new(4, 1_798_876_800_000_000, "a,b").encode(), ScanKey::new(4, 5, &b"\xff"[..]).encode()];
    let bytes = [
        &b""[..],
        b"17/truck-7/1Z9",
        b"key",
        b" a,\"b ",
        b"a\nb",
        b"\xff",
        br"\x41",
        b"=1",
        b"007",
        "\u{feff}a".as_bytes(),
        b"3.4E+17",
        &timed[0],
    ];
    let keys = bytes
        .map(|key| (KeyForm::Bytes, key))
        .into_iter()
        .chain(timed.iter().map(|key| (KeyForm::Timed, &key[..])));
    let command = Reading::augment_args(Command::new("import").no_binary_name(true));
    let mut reading = Reading::from_arg_matches(&command.get_matches_from([""; 0])).unwrap();
    for ((form, key), hex) in keys.flat_map(|key| [(key, false), (key, true)]) {
        for value in [&b""[..], b"value", b"\xff", b"a,b\nc,d"] {
            let (mut json, mut csv) = (String::new(), format!("{}\n", crate::record::csv_header(form)));
            crate::record::write_json(&mut json, key, value, None, Notation { hex, form });
            crate::record::write_csv(&mut csv, key, value, Notation { hex, form });
            reading.form = form;
            for (text, number) in [(json, 1), (csv, 2)] {
                let record = Line { number, key: key.to_vec().into(), value: value.to_vec().into() };
                assert_eq!(
                    Vec::from_iter(parse::read(text.as_bytes(), &reading).lines),
                    [Ok(record)],
                    "{text}"
                );
            }
        }
    }
}

#[test]
fn whatever_scan_prints_is_read_back_exactly() {
    let in_1970 = ScanKey::new(17, 1_798_876_800, " 1Z9 ").encode();
    let parcels = [&b"a,\"b"[..], b"a\nb", b"\xff", br"\x41", b"=1", b"\t"];
    let scans = parcels.map(|parcel| ScanKey::new(u32::MAX, 253_402_207_200_000_000, parcel).encode());
    let keys = [&b""[..], b"short", &[0; 12], &[0xff; 20], &[b'a'; 20], &in_1970];
    let rows = b"x\n17,0,A,v,,\n17,0,B,v";
    let values = [
        &b""[..],
        b"\"\r\n",
        b"\xff\x00",
        " \0\u{fffd}\u{9b} ".as_bytes(),
        b"null",
        b" a ",
        b"a,b,c\n\"\n",
        rows,
    ];
    for key in keys.into_iter().chain(scans.iter().map(|key| &key[..])) {
        for (value, hex) in values.into_iter().flat_map(|value| [(value, false), (value, true)]) {
            let (mut json, mut csv) =
                (String::new(), format!("{}\n", crate::record::csv_header(KeyForm::Scans)));
            crate::record::write_json(&mut json, key, value, None, Notation { hex, ..Notation::default() });
            crate::record::write_csv(&mut csv, key, value, Notation { hex, ..Notation::default() });
            for (text, number) in [(json, 1), (csv, 2)] {
                let record = Line { number, key: key.to_vec().into(), value: value.to_vec().into() };
                assert_eq!(read(text.as_bytes(), ""), [Ok(record)], "{text}");
            }
        }
    }
}

#[test]
fn a_row_that_gives_its_value_as_text_and_in_hexadecimal_is_refused() {
    assert_eq!(
        parsed(&format!("{}\n17,0,1Z9,edited,,\\xff\n", crate::record::csv_header(KeyForm::Scans))),
        ["2 bad"]
    );
}

#[test]
fn a_line_that_gives_its_key_in_two_ways_is_refused() {
    assert_eq!(parsed(r#"{"depot":17,"micros":0,"parcel":"1Z9","value":"v","key":"scan"}"#), ["1 bad"]);
}

#[test]
fn an_export_comes_back_exactly_after_its_columns_were_edited() {
    let values = [&b"belt 4"[..], b"", b"Acme Ltd\r\n12 Dock Road", b"4201\x1d9405", b"\xff"];
    let keys = [&b"1Z9"[..], b"\xff", b"3.4E+17"].map(|parcel| ScanKey::new(17, 5, parcel).encode());
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (key, value) = (rng.choice(&keys).unwrap(), rng.choice(values).unwrap());
        let mut export = format!("{}\n", crate::record::csv_header(KeyForm::Scans));
        if rng.bool() {
            export.make_ascii_uppercase();
        }
        crate::record::write_csv(&mut export, key, value, Notation::default());
        let (mut order, separator) = ([0, 1, 2, 3, 4, 5, 6], rng.choice([",", ", ", ";", "\t"]).unwrap());
        rng.shuffle(&mut order);
        let edit = |line: &str| {
            let cells: Vec<_> = line.split(',').chain(["row"]).collect();
            order.map(|column| cells[column]).join(separator) + "\r\n"
        };
        let edited: String = export.lines().map(edit).collect();
        let record = Line { number: 2, key: key.clone(), value: value.into() };
        assert_eq!(read(edited.as_bytes(), "--extra-fields drop"), [Ok(record)], "{edited}");
    }
}

#[test]
fn the_header_of_an_export_does_not_pass_for_a_repeat_of_another() {
    let joined = format!(
        "depot,time,parcel,value,a,b\n{}\n17,0,1Z9,,,\\xff\n",
        crate::record::csv_header(KeyForm::Scans)
    );
    assert!(read(joined.as_bytes(), "--extra-fields drop")[0].is_err());
}

#[test]
fn rows_before_a_header_are_stored_or_refused() {
    let before_a_header = |row: &[u8]| read(&[row, b"\ndepot,time,parcel,value\n2,0,p,v\n"].concat(), "");
    assert_eq!(before_a_header(b"1,0,p,\"a\nb\"").iter().flatten().count(), 2);
    assert_eq!(before_a_header(b"\"1\",\"0\",\"p\",\"a\nb\"").iter().flatten().count(), 2);
    for row in [&b"1,0,p,K\xf6ln"[..], b"1,0,p,\"9\" box", br",,,v,\x61,"] {
        assert_eq!(before_a_header(row)[0].as_ref().unwrap_err().number, 1);
    }
}

#[test]
fn a_zone_whose_sign_has_two_readings_is_refused() {
    for zone in ["UTC+1", "GMT+1", "UTC+01:00", "utc-5", "CET-1"] {
        let command = Reading::augment_args(Command::new("import"));
        let refusal = command.try_get_matches_from(["import", "--time-zone", zone]).unwrap_err();
        assert!(refusal.to_string().contains("+01:00 for"), "{refusal}");
    }
}

#[test]
fn a_time_is_in_the_zone_that_it_names() {
    for flags in ["--time-format %F_%T_%Q", "--time-format %F_%T_%Q --time-zone UTC"] {
        assert!(value_of("17,2027-01-02 03:00:00 America/New_York,1Z9,v", flags).is_ok());
        assert!(value_of("17,2027-01-02 08:00:00 Mars/Olympus,1Z9,v", flags).is_err());
    }
}

#[test]
fn a_day_number_or_another_unit_under_micros_needs_the_flag() {
    for time in ["46389", "46389.3333"] {
        assert!(value_of(format!("17,{time},1Z9,v"), "").unwrap_err().contains("day number"));
    }
    assert!(read(b"17,46389,1Z9,v", "--time-unit us")[0].is_ok());
    let millis = r#"{"depot":17,"micros":1798876800000,"parcel":"1Z9","value":"v"}"#;
    assert!(value_of(millis, "").unwrap_err().contains("--time-unit ms"));
    assert!(value_of(millis, "--time-unit ms").is_ok());
}

#[test]
fn a_parcel_id_that_a_spreadsheet_has_rounded_is_refused() {
    for parcel in ["3.40434161094043E+017", "3,40434E+17", "\"3.40434e+17\"", "1E+18"] {
        assert_eq!(parsed(&format!("17;0;{parcel};v")), ["1 bad"]);
    }
    assert_eq!(parsed("17,0,12E45,v"), ["1 17/1970-01-01T00:00:00Z/12E45 v"]);
}

#[test]
fn a_leap_second_is_refused_however_it_is_written() {
    for (time, format) in [("2016-06-06 23:59:", ""), ("201606062359", "--time-format %Y%m%d%H%M%S")] {
        let lines = format!("17,{time}59,p,v\n17,{time}60,p,v\n");
        let outcomes = read(lines.as_bytes(), &format!("--time-zone UTC {format}"));
        assert!(outcomes[0].is_ok() && outcomes[1].is_err(), "{outcomes:?}");
    }
}

#[test]
fn nested_extra_fields_are_kept_without_their_indentation() {
    let line = r#"{"depot":17,"micros":1798876800000000,"parcel":"1Z9","at": { "b" : [ 1.10, "x \" y\\" ],  "a": 2 }}"#;
    assert_eq!(value_of(line, "--extra-fields keep").unwrap(), r#"{"at":{"b":[1.10,"x \" y\\"],"a":2}}"#);
}

#[test]
fn a_null_is_kept_with_the_other_extra_fields() {
    let line = r#"{"depot":17,"micros":1798876800000000,"parcel":"1Z9","key":null,"value":null,"belt":4,"door":null}"#;
    assert_eq!(value_of(line, "--extra-fields keep").unwrap(), r#"{"value":null,"belt":4,"door":null}"#);
    assert_eq!(
        value_of(r#"{"depot":17,"micros":1798876800000000,"parcel":"1Z9","value":"v","door":null}"#, "")
            .unwrap(),
        "v"
    );
}

#[test]
fn an_edit_beside_the_hexadecimal_form_is_refused_and_not_ignored() {
    let key = ScanKey::new(17, 1_798_761_600_000_000, "1Z9").encode();
    let (mut json, mut text_key, mut csv) =
        (String::new(), String::new(), format!("{}\n", crate::record::csv_header(KeyForm::Scans)));
    crate::record::write_json(&mut json, &key, b"belt", None, Notation { hex: true, ..Notation::default() });
    crate::record::write_json(&mut text_key, b"door", b"belt", None, Notation::default());
    crate::record::write_csv(&mut csv, &key, b"belt", Notation { hex: true, ..Notation::default() });
    let edits = [
        (&json, ":17,", ":18,"),
        (&json, "7616", "7617"),
        (&json, "1Z9", "1Z8"),
        (&json, "belt", "van"),
        (&text_key, "door", "gate"),
        (&csv, "17,", "18,"),
        (&csv, "2027-", "2028-"),
    ];
    for (export, old, new) in edits {
        assert!(read(export.as_bytes(), "")[0].is_ok(), "{export}");
        let refusal = read(export.replace(old, new).as_bytes(), "").remove(0).unwrap_err().to_string();
        assert!(refusal.contains("disagrees with"), "{refusal}");
    }
}

#[test]
fn no_cell_of_an_export_begins_a_formula_whatever_a_spreadsheet_splits_at() {
    for text in
        ["=1+1", "+A1", "-A1", "@SUM(A1)", "\t=1", " =1", "a;=1+1", "a\t=1", "a\n=1", "a;\"=1", "-1+A1"]
    {
        let (key, mut row) = (ScanKey::new(1, 0, text).encode(), String::new());
        crate::record::write_csv(&mut row, &key, text.as_bytes(), Notation::default());
        let mut cells = row.split([',', ';', '\t', '\n']).map(|cell| cell.trim_start_matches(['"', ' ']));
        assert!(!cells.any(|cell| cell.starts_with(['=', '+', '-', '@'])), "{row}");
        let export = format!("{}\n{row}", crate::record::csv_header(KeyForm::Scans));
        assert_eq!(read(export.as_bytes(), ""), [Ok(Line { number: 2, key, value: text.into() })]);
    }
    let mut row = String::new();
    crate::record::write_csv(&mut row, &ScanKey::new(1, 0, "A-1").encode(), b"-18.5", Notation::default());
    assert!(row.contains(",A-1,-18.5,"), "{row}");
}

#[test]
fn a_time_whose_format_spells_out_utc_is_in_no_other_zone() {
    let flags = "--time-format %d/%m/%Y_%H:%MZ --time-zone +01:00";
    assert_eq!(value_of("17,02/01/2027 08:00Z,1Z9,v", flags).unwrap(), "v");
}

#[test]
fn a_format_that_reads_a_field_twice_is_refused() {
    let command = Reading::augment_args(Command::new("import").no_binary_name(true));
    let refusal = command.try_get_matches_from(["--time-format", "%F %H:%m"]).unwrap_err();
    assert!(refusal.to_string().contains("reads %m twice"), "{refusal}");
}

#[test]
fn a_format_is_refused_if_a_part_of_the_time_would_be_ignored() {
    let parse = |format| {
        let command = Reading::augment_args(Command::new("import").no_binary_name(true));
        command.try_get_matches_from(["--time-format", format]).map_err(|refusal| refusal.to_string())
    };
    assert!(parse("%F %H:%M:%s").unwrap_err().contains("The second is %S"));
    for format in ["%F %I:%M:%S PM", "%F %l:%M", "%F %H:%M pm", "%F %R P.M.", "%F %R AM", "%F %R p. m."] {
        assert!(parse(format).unwrap_err().contains("%p"), "{format}");
    }
    for format in ["%F %T.%3f.%3f", "%F %H:%M:%W", "%F %H:%M:%C", "%F %j %T"] {
        assert!(parse(format).is_err(), "{format}");
    }
    for format in ["%a %Y-%j %T%.f%z", "%F %I:%M:%S %p", "%F %l:%M%P", "%F %r", "%F %T", "am %d.%m.%Y um %R"]
    {
        assert!(parse(format).is_ok(), "{format}");
    }
    for sign in ['\u{2013}', '\u{ff0b}'] {
        let read = value_of(
            format!("17,2027-01-02T08:00UTC{sign}05:00,1Z9,v"),
            &format!("--time-format %FT%RUTC{sign}05:00"),
        );
        assert!(read.is_err(), "{read:?}");
    }
}

#[test]
fn a_literal_zone_is_utc_only_if_it_has_no_other_offset() {
    for (time, format, zone) in [
        ("2027-01-02 09:00:00 GMT +01:00", "%F_%T_GMT_+01:00", "+01:00"),
        ("2027-01-02 03:00:00 UTC\u{2212}05:00", "%F_%T_UTC\u{2212}05:00", "-05:00"),
        ("2027-01-02T08:00:00Z", "%FT%H:%M:00Z", "Europe/Berlin"),
        ("2027-01-02 08:00:00-00:00", "%F_%T-00:00", "+01:00"),
        ("2027-01-02 08:00:00 utc", "%F_%T_utc", "+01:00"),
        ("2027-01-02 09:00:00", "%Y-%m-%d_%T", "+01:00"),
        ("2027-01-02 08:00:00Z", "%Y-%m-%d_%TZ", "+01:00"),
    ] {
        let flags = format!("--time-format {format} --time-zone {zone}");
        assert_eq!(value_of(format!("17,{time},1Z9,v"), &flags).as_deref(), Ok("v"), "{time}");
    }
}

#[test]
fn the_hyphens_of_a_date_are_no_offset() {
    for (time, flags) in [
        ("02-01-2027 08:00", "%d-%m-20%y_%H:%M --time-zone UTC"),
        ("02-01-2027 08:00:00Z", "%d-%m-20%y_%TZ --time-zone Europe/Berlin"),
    ] {
        assert_eq!(
            value_of(format!("17,{time},1Z9,v"), &format!("--time-format {flags}")).as_deref(),
            Ok("v")
        );
    }
}

#[test]
fn a_literal_offset_must_be_that_of_the_time_zone() {
    for (time, format) in [
        ("2027-01-02 10:00:00+02:00", "%F_%T+02:00"),
        ("2027-01-02 10:00:00+02:00:00", "%F_%T+02:00:00"),
        ("2027-01-02 13:30:00 +0530", "%F_%T_+0530"),
        ("2027-01-02 03:00:00 UTC-5", "%F_%T_UTC-5"),
    ] {
        let read_in = |zone: &str| {
            value_of(format!("17,{time},1Z9,v"), &format!("--time-format {format} --time-zone {zone}"))
        };
        for zone in ["UTC", "Europe/Berlin"] {
            let problem = read_in(zone).unwrap_err();
            let (_, advised) = problem.split_once(" --time-zone ").expect(&problem);
            assert_eq!(read_in(advised).as_deref(), Ok("v"), "{time}");
        }
    }
}

#[test]
fn digits_that_may_be_a_date_or_have_lost_a_zero_are_refused() {
    for time in [
        "02012027",
        "01312027",
        "020120270800",
        "270102",
        "310127",
        "270102080000",
        "2012027",
        "5012027080000",
    ] {
        assert!(read(format!("17,{time},p,v").as_bytes(), "")[0].is_err(), "{time}");
        assert!(read(format!("17,{time},p,v").as_bytes(), "--time-unit us")[0].is_ok(), "{time}");
    }
    for (time, format, is_read) in [
        ("20127", "%d%m%y", false),
        ("20270102 11500123", "%Y%m%d_%H%M%S%3f", false),
        ("20270102 011500120", "%Y%m%d_%H%M%S%3f", true),
        ("08:00:00.5 20127", "%T%.f_%d%m%y", false),
        ("08:00:00.000 020127", "%T%.f_%d%m%y", true),
        ("08:00:00 020127", "%T%.3f_%d%m%y", true),
        ("08:00:00:5 020127", "%T:%3f_%d%m%y", true),
        ("20270102 11500", "%Y%m%d_%H%M%S", false),
        ("20270102 011500.5", "%Y%m%d_%H%M%S%.3f", true),
        ("2.1.2027 8:05", "%d.%m.%Y_%H:%M", true),
    ] {
        let flags = format!("--time-format {format} --time-zone UTC");
        assert_eq!(read(format!("17,{time},p,v").as_bytes(), &flags)[0].is_ok(), is_read, "{time}");
    }
}

/// Returns the records of an input for a table of this form as `key=value`, or else its first fault.
fn records_for(form: KeyForm, input: &str) -> Result<String, String> {
    let command = Reading::augment_args(Command::new("import").no_binary_name(true));
    let mut reading = Reading::from_arg_matches(&command.get_matches_from([""; 0])).unwrap();
    reading.form = form;
    let show = |line: Line| format!("{}={} ", line.key.escape_ascii(), line.value.escape_ascii());
    parse::read(input.as_bytes(), &reading)
        .lines
        .map(|line| line.map(show).map_err(|bad| bad.to_string()))
        .collect()
}

/// Bug 775.
#[test]
fn a_saved_file_of_bytes_gives_the_records_of_a_clean_one() {
    for input in [
        "a,\"3,5\"\nb,\"4,5\"",
        "a;\"3,5\"\nb;\"4,5\"",
        "key;value\na;3,5\nb;4,5",
        "sep=;\r\na;3,5\r\nb;4,5",
        "sep=;\r\nkey;value\r\na;3,5\r\nb;4,5",
        "Loads, January;\n;\nvalue;key\n3,5;a\n\u{feff}value;key\n4,5;b",
        r#"{"key":"a","value":"3,5","key_hex":null,"value_hex":"\\X332c35"}
           {"key":null,"value":"4,5","key_hex":"\\x62"}"#,
    ] {
        assert_eq!(records_for(KeyForm::Bytes, input).as_deref(), Ok("a=3,5 b=4,5 "), "{input}");
    }
    for (input, records) in [
        ("a\t1,2,3\n", "a=1,2,3 "),
        ("{5e-17},x\nkey,y", "{5e-17}=x key=y "),
        ("Name,Code", "Name=Code "),
        ("ABC123,x\nXYZ789,y", "ABC123=x XYZ789=y "),
        ("k9,x\nk10,y", "k9=x k10=y "),
        ("ann,9\nben,10", "ann=9 ben=10 "),
    ] {
        assert_eq!(records_for(KeyForm::Bytes, input).as_deref(), Ok(records));
    }
}

/// Bugs 775, 855 and 869.
#[test]
fn an_ambiguous_file_of_bytes_is_refused_with_the_cause() {
    for (input, cause) in [
        ("a;3,5\nb;4,5", "line 1: both `,` and `;`"),
        ("a\t52.5,13.4", "line 1: both `,` and `\\t`"),
        ("a;b;3,5", "line 1: both `,` and `;`"),
        ("Loads, January\na|Meier, Anna\nb|Okafor, Ben", "line 1: both `,` and `|`"),
        ("Loads, January\nvalue,key\n1,a", "line 1: this may be a title or a record"),
        ("Loads of January,\n,\na,1\nb,2", "line 1: this may be a title or a record"),
        ("a, 1\nb, \"2,5\"", "line 1: the blank before each value"),
        ("name,value\na,1", "line 1: this may be a header or a record"),
        ("Name,Code\nann,17\nben,18", "line 1: this may be a header or a record"),
        ("\nName;Ort\r\nAnna;Leipzig", "line 2: this may be a header or a record"),
        ("sha256,file\n9f86d081,a.txt", "line 1: this may be a header or a record"),
        ("Column1,Column2\nk1,v1", "line 1: this may be a header or a record"),
        ("SKU,Price 2027\nA-1,3.50", "line 1: this may be a header or a record"),
        ("Name,Address\nann,\"Hall 4\nLeipzig\"", "line 1: this may be a header or a record"),
        ("key,value\na,1\nKEY,Value", "line 3: this may be a header or a record"),
        ("key,value\na,1\nvalue,key\n2,b", "line 3: this may be a header or a record"),
        ("key,value\n3.40434E+17,1", "line 2: the key `3.40434E+17` is a number that"),
        (r#"{"key":3.40434e17,"value":1}"#, "line 1: the key 3.40434e17 is a number that"),
    ] {
        let outcome = records_for(KeyForm::Bytes, input);
        assert!(outcome.as_ref().is_err_and(|fault| fault.starts_with(cause)), "{input}: {outcome:?}");
    }
}

/// Bug 784.
#[test]
fn a_value_of_several_lines_is_refused_only_if_those_are_written_as_records() {
    for value in ["Freight\nHall 4, Dock 2\nLeipzig, Germany", "{\n  \"a\": 1,\n  \"b\": 2,\n  \"c\": 3\n}"] {
        let input = format!("key,value\na,\"{}\"\n", value.replace('"', "\"\""));
        assert_eq!(
            records_for(KeyForm::Bytes, &input),
            Ok(format!("a={} ", value.as_bytes().escape_ascii()))
        );
    }
    for input in ["a,\"fragile\nb,box 9\"", "a, \"fragile\nb, box 9\"", "a,\"fragile, heavy\nb,x\nc,9\""] {
        assert!(records_for(KeyForm::Bytes, input).unwrap_err().contains("import it as JSON"), "{input}");
    }
}

#[test]
fn the_export_of_another_kind_of_table_names_the_flag() {
    for form in [KeyForm::Timed, KeyForm::Bytes] {
        let export = crate::record::csv_header(form) + "\n4,0,a,v,,";
        assert!(records_for(KeyForm::Scans, &export).unwrap_err().contains("--table"));
    }
    assert!(records_for(KeyForm::Timed, "4,0,a").unwrap_err().contains("(series, time, id, value)"));
}
