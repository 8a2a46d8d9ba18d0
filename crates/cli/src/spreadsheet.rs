//! What a spreadsheet makes of the text in a cell of CSV.

/// Beside digits, these words can be part of a number, a time or an amount.
const MARKS: [&str; 9] = ["e", "t", "a", "p", "am", "pm", "eur", "chf", "kr"];
/// How the months' names begin in English, German, Dutch, French and Spanish.
const MONTHS: [&str; 27] = [
    "jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec", "mär", "mai", "okt",
    "dez", "mrt", "mei", "fév", "avr", "jui", "aoû", "déc", "ene", "abr", "ago", "dic",
];
const WEEKDAYS: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
const TRUTH_VALUES: [&str; 10] =
    ["true", "false", "wahr", "falsch", "waar", "onwaar", "vrai", "faux", "verdadero", "falso"];
/// A whole number with more digits may be saved with an exponent.
const EXACT_DIGITS: usize = 11;

/// Whether a spreadsheet may save the text differently, because it takes it for something else or drops its quotes.
pub fn may_change(text: &str) -> bool {
    if text.trim().len() < text.len() || text.starts_with('\'') || text.contains(['\n', '\t']) {
        return true;
    }
    if !text.bytes().any(|byte| byte.is_ascii_digit()) {
        return TRUTH_VALUES.iter().any(|word| word.eq_ignore_ascii_case(text));
    }
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return text.len() > EXACT_DIGITS || (text.len() > 1 && text.starts_with('0'));
    }
    let mut words =
        text.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).map(str::to_lowercase);
    words.all(|word| {
        MARKS.contains(&&*word) || MONTHS.iter().chain(&WEEKDAYS).any(|name| word.starts_with(name))
    })
}

/// Whether this is how a spreadsheet writes a long number whose last digits it has dropped, such as 3.40434E+17.
pub fn is_rounded_number(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once('+') else { return false };
    let is_decimal = |digits: &str| digits.replace(',', ".").parse::<f64>().is_ok_and(|number| number < 10.0);
    mantissa.strip_suffix(['E', 'e']).is_some_and(is_decimal) && exponent.parse::<u8>().is_ok()
}

/// Whether a spreadsheet could run a part of the text. One that splits at another separator ignores our quotes.
pub fn has_formula(text: &str) -> bool {
    text.split([';', '\t', '\n']).any(|cell| {
        let cell = cell.trim_start_matches(|c: char| c == '"' || c.is_whitespace());
        let is_number = |digits: &str| digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        cell.starts_with(['=', '@']) || cell.strip_prefix(['+', '-']).is_some_and(|rest| !is_number(rest))
    })
}
