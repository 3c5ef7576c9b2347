//! The free text above a CSV header or beside its headings, which may state a currency, a unit or a date.
//!
//! No list has every way to state a unit or a date. So each part of a title must be known to be harmless: a
//! plain word, a name where only a name can stand, a currency, a date that is due, or a labeled number.

use jiff::civil::Date;
use vatrena_types::{CurrencyCode, Digest};

use crate::ReadOptions;
use crate::csv_columns::Column;
use crate::csv_words::{CURRENCY_UNIT_NAMES, is_currency_code, is_listed, parse_month};
use crate::dates::{check_is_due, is_date};
use crate::problems::quote_cell;
use crate::row::{normalize_text, parse_currency};

const CURRENCY_NAMES: [(&str, &str); 8] = [
    ("€", "EUR"),
    ("euro", "EUR"),
    ("£", "GBP"),
    ("sterling", "GBP"),
    ("$", "USD"),
    ("yen", "JPY"),
    ("yuan", "CNY"),
    ("zloty", "PLN"),
];
/// The only words that a name may precede. A unit may precede any other, as in `Kopeck payroll`.
const LEGAL_FORMS: &str =
    "ltd limited inc corp corporation co llc llp plc gmbh ag kg sa sarl spa srl bv nv";
/// Kinds of documents and of their owners, in the singular.
const DOCUMENT_WORDS: &str = "payroll salary salaries wage bonus bonuses pension expense \
    invoice refund reimbursement dividend rent supplier vendor creditor staff employee contractor \
    report export list file sheet statement batch run schedule summary overview department team branch office \
    bank company group holding \
    gehalt gehälter lohn löhne gehaltsliste lohnliste zahlungsliste paie salaire nómina stipendi";
const PAYMENT_WORDS: &str = "payment payout transfer zahlung zahlungen überweisung überweisungen paiement \
    virement pago pagamenti betalingen";
/// Words that a name may follow.
const NAME_LABELS: &str = "by source company author client customer payer entity";
/// Words that a number may follow, and words that it may precede.
const NUMBER_LABELS: &str =
    "# no nr number run batch page version id ref reference count row line part";
const COUNTED_WORDS: &str = "payment transfer transaction row line record item employee";
const PLAIN_WORDS: &str = "a an the and for of on at as to from in with are is all our amount currency total sum \
    date value execution requested due pay paid payable period month monthly weekly quarterly annual generated \
    exported created prepared printed approved final outgoing bulk credit sepa wire order instruction \
    account accounting finance treasury hr sales net gross title data detail internal confidential csv xlsx utc gmt \
    betrag beträge währung datum stand erstellt am vom für und de du des en et pour montant";
/// Words with which a month states when the payments are due, and not the period that they are for.
const DUE_WORDS: &str = "due pay payable value execution requested date datum on in am en";
/// A month without a year is in the past if it is at most this many months before the current one.
const MAX_PAST_MONTHS: i8 = 5;
const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday mon tue wed thu thur fri sat sun \
    weekend week noon midnight eom eod easter christmas";
/// Words that are no names, wherever they stand.
const UNIT_STEMS: &str = "cent penn pence minor dollar pound franc frank peso rupee kron rouble ruble dinar \
    dirham lira rappen hundred hundert thousand tausend tsd mill billion mio mrd lakh crore next tomorrow";
const PUNCTUATION: &str = ",;:|\"'’“”()[]-–—./_&#*=!\u{feff}";
/// What ends a name, as in `by Bob (Kopeck)`.
const NAME_DELIMITERS: [char; 13] = [
    ',', ';', ':', '|', '\t', '(', ')', '[', ']', '/', '=', '–', '—',
];
const MAX_NAME_WORDS: usize = 3;
const MIN_NAME_LETTERS: usize = 3;

#[derive(Clone, Default)]
pub struct Title {
    pub currencies: Vec<CurrencyCode>,
    /// The words of all lines, without the delimiters and quotes that a spreadsheet adds.
    words: Vec<String>,
    /// The line number and the description of the first date that is not due.
    future_date: Option<(usize, String)>,
    /// Each month without a year, with its line number. Whether it is a due date depends on all lines.
    months: Vec<(usize, String)>,
    /// Whether a line has a label such as `Payment date` without its value, which another line may have.
    has_unbound_date_label: bool,
    /// Whether a line has the current year without a month.
    has_current_year: bool,
}

/// A line, as its runs of letters, its runs of digits and its symbols, each with its offset.
struct Tokens<'a> {
    line: &'a str,
    tokens: Vec<(usize, &'a str)>,
}

fn is_punctuation(character: char) -> bool {
    !character.is_alphanumeric()
}

fn is_separator_line(line: &str) -> bool {
    (line.trim_start_matches('"').strip_prefix("sep="))
        .is_some_and(|rest| rest.matches(char::is_alphanumeric).count() <= 1)
}

fn describe_unknown_word(word: &str) -> String {
    format!(
        "{} may state the unit or the date of the payments; they must be due, and in whole \
         units of a currency that is named by its ISO 4217 code",
        quote_cell(word)
    )
}

/// Returns whether `word` is a month that is more than [`MAX_PAST_MONTHS`] before that of `today`.
fn is_upcoming_month(word: &str, today: Date) -> bool {
    parse_month(word).is_some_and(|month| (today.month() - month).rem_euclid(12) > MAX_PAST_MONTHS)
}

impl Title {
    /// Adds `line` to the digest.
    pub fn add_words(&mut self, line: &str) {
        if !is_separator_line(line) {
            let line = normalize_text(line).to_lowercase();
            let words = line.split(is_punctuation).filter(|word| !word.is_empty());
            self.words.extend(words.map(str::to_owned));
        }
    }

    /// Applies the currencies of `line`. Fails unless all its other parts are harmless or dates. The caller must
    /// call [`Self::find_future_date`] after the last line.
    pub fn read_line(
        &mut self,
        line_number: usize,
        line: &str,
        options: &ReadOptions,
    ) -> Result<(), String> {
        if is_separator_line(line) {
            return Ok(());
        }
        let line = &normalize_text(line);
        let (name, value) = (line.split_once([':', ',', ';', '\t', '|'])).unwrap_or_default();
        if Column::parse(name.trim_matches(is_punctuation), &[]).0 == Column::Currency {
            (self.currencies).push(parse_currency(value.trim_matches(is_punctuation))?);
            return Ok(());
        }
        let (tokens, mut index) = (Tokens::split_line(line), 0);
        while index < tokens.tokens.len() {
            let word = tokens.get_text(index);
            index += if let Some((count, date)) = tokens.match_date(index) {
                match check_is_due("date", &date, options.today) {
                    Err(refusal) if !refusal.is_deferral() => return Err(refusal.to_string()),
                    Err(refusal) => self.record_future_date(line_number, refusal.to_string()),
                    Ok(()) => {}
                }
                self.has_current_year |=
                    count == 1 && parse_year(word) == Some(options.today.year());
                count
            } else if let Some((count, code)) = tokens.match_currency(index) {
                self.currencies.push(parse_currency(code)?);
                count
            } else if let Some(count) = tokens.match_number(index) {
                count
            } else if is_plain_word(word) || tokens.is_name(index) {
                if tokens.may_be_future_month(index, options.today) {
                    self.record_future_date(line_number, describe_unknown_word(word));
                }
                if parse_month(word).is_some() {
                    self.months.push((line_number, word.to_owned()));
                }
                self.has_unbound_date_label |= tokens.is_unbound_date_label(index);
                1
            } else {
                return Err(describe_unknown_word(word));
            };
        }
        Ok(())
    }

    /// Records a date label outside the lines, such as the heading before a note.
    pub fn add_date_label(&mut self) {
        self.has_unbound_date_label = true;
    }

    fn record_future_date(&mut self, line_number: usize, description: String) {
        self.future_date.get_or_insert((line_number, description));
    }

    /// Returns the line number and the description of a date after `today`, or of a month that another part of the
    /// title may make one.
    pub fn find_future_date(&self, today: Date) -> Option<(usize, String)> {
        let may_be_future = |(_, word): &&(usize, String)| {
            self.has_unbound_date_label && is_upcoming_month(word, today)
                || self.has_current_year && parse_month(word) > Some(today.month())
        };
        self.future_date.clone().or_else(|| {
            let (line_number, word) = self.months.iter().find(may_be_future)?;
            Some((*line_number, describe_unknown_word(word)))
        })
    }

    /// Returns `None` without a title.
    pub fn compute_digest(&self) -> Option<Digest> {
        let hash_words = || Digest::hash_value("vatrena/2/payment-file/title", &self.words);
        (!self.words.is_empty()).then(hash_words)
    }
}

/// Returns whether `list` has `word` or its singular, in any letter case.
fn has_word(list: &str, word: &str) -> bool {
    let word = word.to_lowercase();
    is_listed(list, &word) || word.len() > 3 && is_listed(list, word.trim_end_matches('s'))
}

fn is_plain_word(word: &str) -> bool {
    let lists = [
        PLAIN_WORDS,
        LEGAL_FORMS,
        DOCUMENT_WORDS,
        PAYMENT_WORDS,
        NAME_LABELS,
        NUMBER_LABELS,
        COUNTED_WORDS,
    ];
    lists.iter().any(|list| has_word(list, word)) || parse_month(word).is_some()
}

fn is_number(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_digit())
}

/// Returns whether `text` is a date without separators, such as `15022027` or `270215`, in some order.
fn may_be_compact_date(text: &str) -> bool {
    let formats: &[&str] = match text.len() {
        6 => &["%d%m%y", "%m%d%y", "%y%m%d", "%Y%m", "%m%Y"],
        8 => &["%d%m%Y", "%m%d%Y"],
        _ => &[],
    };
    formats.iter().any(|format| {
        jiff::fmt::strtime::parse(format, text)
            .is_ok_and(|time| time.year().is_some_and(|year| (2001..2100).contains(&year)))
    })
}

fn parse_year(text: &str) -> Option<i16> {
    (text.parse().ok()).filter(|year| text.len() == 4 && (2001..2100).contains(year))
}

impl<'a> Tokens<'a> {
    fn split_line(line: &'a str) -> Self {
        let get_class = |character: char| (character.is_ascii_digit(), character.is_alphabetic());
        let (mut tokens, mut characters) = (Vec::new(), line.char_indices().peekable());
        while let Some((start, first)) = characters.next() {
            let continues_run = |&(_, next): &(usize, char)| {
                first.is_alphanumeric() && get_class(next) == get_class(first)
            };
            while characters.next_if(continues_run).is_some() {}
            let end = characters.peek().map_or(line.len(), |&(offset, _)| offset);
            if first == '#' || !first.is_whitespace() && !PUNCTUATION.contains(first) {
                tokens.push((start, &line[start..end]));
            }
        }
        Self { line, tokens }
    }

    /// Returns the token at `index`, which is empty outside the line.
    fn get_text(&self, index: usize) -> &'a str {
        self.tokens.get(index).map_or("", |&(_, text)| text)
    }

    /// Returns the text of `count` tokens from `index` on, with what is between them.
    fn get_span(&self, index: usize, count: usize) -> Option<&'a str> {
        let (&(start, _), &(last_start, last)) = self
            .tokens
            .get(index)
            .zip(self.tokens.get(index + count - 1))?;
        Some(&self.line[start..last_start + last.len()])
    }

    /// Returns the token count and the text of a date at `index`, or of the first day of a month or a year.
    fn match_date(&self, index: usize) -> Option<(usize, String)> {
        for count in [3, 1] {
            if let Some(text) = self.get_span(index, count).filter(|text| is_date(text)) {
                return Some((count, text.to_owned()));
            }
        }
        // The parts of `31st of March 2027`, each with the token count up to it.
        let mut parts = (1..=5).map(|count| (count, self.get_text(index + count - 1)));
        let first = parts.next()?.1;
        let mut parts = parts.filter(|(_, text)| !has_word("st nd rd th of", text));
        let [(second_count, second), (third_count, third)] =
            [(); 2].map(|()| parts.next().unwrap_or_default());
        let parse_number = |text: &str| text.parse::<i8>().ok().filter(|_| text.len() <= 2);
        let parse_any_month = |text| parse_month(text).or_else(|| parse_number(text));
        let parse_quarter =
            |text| Some(parse_number(text).filter(|number| (1..=4).contains(number))? * 3 - 2);
        let quarter = parse_quarter(second).filter(|_| first.eq_ignore_ascii_case("q"));
        let readings = [
            (
                third_count,
                parse_year(third),
                parse_month(second),
                parse_number(first),
            ),
            (
                third_count,
                parse_year(third),
                parse_month(first),
                parse_number(second),
            ),
            (third_count, parse_year(third), quarter, Some(1)),
            (
                second_count,
                parse_year(second),
                parse_any_month(first),
                Some(1),
            ),
            (
                second_count,
                parse_year(first),
                parse_any_month(second),
                Some(1),
            ),
            (1, parse_year(first), Some(1), Some(1)),
        ];
        readings.into_iter().find_map(|(count, year, month, day)| {
            Some((count, Date::new(year?, month?, day?).ok()?.to_string()))
        })
    }

    /// Returns the token count and the code of a currency at `index`.
    fn match_currency(&self, index: usize) -> Option<(usize, &'a str)> {
        let word = self.get_text(index);
        if self.get_span(index, 2) == Some("US$") {
            return Some((2, "USD"));
        }
        // `A$` is another dollar.
        let is_prefixed = self.line[..self.tokens[index].0].ends_with(char::is_alphabetic);
        let name = CURRENCY_NAMES.iter().find(|(name, _)| has_word(name, word));
        let code = (name.map(|&(_, code)| code)).or_else(|| is_currency_code(word).then_some(word));
        code.filter(|_| !is_prefixed).map(|code| (1, code))
    }

    /// Returns the token count of a time, a sum or a labeled number at `index`.
    fn match_number(&self, index: usize) -> Option<usize> {
        let (word, previous) = (self.get_text(index), self.get_text(index.wrapping_sub(1)));
        // The digits up to the next space, after the `T` of a time.
        let start = index + usize::from(word == "T" && is_number(previous));
        let is_joined = |count: &usize| {
            is_number(self.get_text(start + count - 1))
                && (self.get_span(start, *count))
                    .is_some_and(|text| !text.contains([' ', ';', '\t', '|']))
        };
        let count = (1..=6).take_while(is_joined).last()?;
        let (text, next) = (self.get_span(start, count)?, self.get_text(start + count));
        if text.parse::<jiff::civil::Time>().is_ok() && text.contains(':')
            || text
                .split_once(':')
                .is_some_and(|(hours, rest)| hours.len() == 1 && hours != "0" && rest.len() == 2)
        {
            return Some(start - index + count + usize::from(has_word("z am pm", next)));
        }
        let is_sum = count > 1
            && self.get_text(start + count - 1).len() == 2
            && text[..text.len() - 2].ends_with(['.', ','])
            && (text.len() > "31.12".len()
                && !text.starts_with("20")
                && (count == 2 || count == 3 && self.get_text(start + 1).len() == 3)
                && !has_word("in of", previous)
                || has_word("total sum", previous));
        let is_labeled = has_word(NUMBER_LABELS, previous)
            && count <= 2
            && !may_be_compact_date(word)
            && parse_month(next).is_none()
            && (count == 1 || word.len() > 2 && parse_year(word).is_none());
        let may_be_day =
            parse_month(previous).is_some() && word.parse().is_ok_and(|day: u8| day <= 31);
        let may_be_unit =
            word.ends_with("000") && index > 0 && self.match_currency(index - 1).is_some()
                || word.starts_with('0');
        let is_count = count == 1 && has_word(COUNTED_WORDS, next) && !may_be_day && !may_be_unit;
        (start == index && (is_sum || is_labeled || is_count)).then_some(count)
    }

    /// Returns whether the token at `index` is a month without a year that may be a due date after `today`.
    fn may_be_future_month(&self, index: usize, today: Date) -> bool {
        is_upcoming_month(self.get_text(index), today)
            && ((self.tokens.iter()).any(|(_, word)| has_word(DUE_WORDS, word))
                || has_word("by", self.get_text(index.wrapping_sub(1))))
    }

    /// Returns whether the token at `index` may end the label of a due date, and no value follows it.
    fn is_unbound_date_label(&self, index: usize) -> bool {
        let (word, next) = (self.get_text(index), self.get_text(index + 1));
        let has_value = || {
            // `Value date` is one label, whose last word is checked.
            has_word(DUE_WORDS, next)
                && (self.get_span(index, 2)).is_some_and(|label| !label.contains(NAME_DELIMITERS))
                || parse_month(next).is_some()
                || self.match_date(index + 1).is_some()
                || has_word("in en", word) && self.match_currency(index + 1).is_some()
                || has_word("by", word)
        };
        (has_word(DUE_WORDS, word) || has_word("by", word)) && (next.is_empty() || !has_value())
    }

    /// Returns whether the token at `index` is one of a few capitalized words that name a document's owner.
    fn is_name(&self, index: usize) -> bool {
        let may_be_name = |index: usize| {
            let (word, lower_case) = (self.get_text(index), self.get_text(index).to_lowercase());
            // kEUR, TEUR and EURM are thousands and millions.
            let has_code = word.len() <= 5
                && [word.get(..3), word.get(1..)]
                    .into_iter()
                    .flatten()
                    .any(|code| {
                        code.bytes().all(|byte| byte.is_ascii_uppercase()) && is_currency_code(code)
                    });
            let name = lower_case.trim_start_matches("euro");
            word.starts_with(char::is_uppercase)
                && word.chars().count() >= MIN_NAME_LETTERS
                && !has_code
                && !has_word(WEEKDAYS, word)
                && !has_word(CURRENCY_UNIT_NAMES, word)
                && !UNIT_STEMS
                    .split(' ')
                    .any(|stem| name.starts_with(stem) && name.len() <= stem.len() + 4)
        };
        let has_anchor = |list: &str, step: isize| {
            let indexes =
                (0..=MAX_NAME_WORDS as isize).map(|count| index.wrapping_add_signed(count * step));
            let mut others = indexes
                .skip_while(|&other| may_be_name(other) && !has_word(list, self.get_text(other)));
            others.next().is_some_and(|other| {
                let last_index = other.wrapping_add_signed(-step);
                other != index
                    && has_word(list, self.get_text(other))
                    && (self.get_span(index.min(last_index), index.abs_diff(last_index) + 1))
                        .is_some_and(|name| {
                            !name.contains(NAME_DELIMITERS) && !name.contains(" - ")
                        })
            })
        };
        !has_word("in", self.get_text(index.wrapping_sub(1)))
            && (has_anchor(LEGAL_FORMS, 1) || has_anchor(NAME_LABELS, -1))
    }
}
