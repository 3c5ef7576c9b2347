//! Checks a message against the types in `grammar.txt`, as a validator of its XSD would.

use std::collections::{BTreeSet, HashMap};
use std::fmt::{self, Display};
use std::sync::LazyLock;

use jiff::civil::Date;
use regex::Regex;

use super::Element;
use super::element::{Attribute, XML_NAMESPACE};
use crate::pacs002::MAX_ID_CHARS;
use crate::problems::quote_cell;
use crate::row::normalize_text;

const TIME_PATTERN: &str = r"([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9](\.[0-9]+)?";
const DATE_PATTERN: &str = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
const OFFSET_PATTERN: &str = "(Z|[+-]((0[0-9]|1[0-3]):[0-5][0-9]|14:00))?";

/// The elements that a hub selects as the transactions of a message.
const TRANSACTION_NAMES: [&str; 3] = ["CdtTrfTxInf", "TxInf", "TxInfAndSts"];

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(|| Grammar::parse(include_str!("grammar.txt")));

#[derive(Clone, Copy)]
pub(super) struct TypeIndex(usize);

pub(super) struct Field {
    pub name: &'static str,
    pub type_index: TypeIndex,
    pub min_count: usize,
    pub max_count: usize,
}

pub(super) enum Type {
    Sequence(Vec<Field>),
    Choice(Vec<Field>),
    /// One element of any name and content.
    Any,
    /// A decimal of that type with a `Ccy` attribute.
    Amount(TypeIndex),
    Text {
        min_chars: usize,
        max_chars: usize,
    },
    Code(Vec<&'static str>),
    Pattern(Regex),
    Decimal {
        max_digits: usize,
        max_decimals: usize,
        is_signed: bool,
    },
    /// A date, a time or both.
    Temporal {
        pattern: Regex,
        has_date: bool,
        example: &'static str,
    },
}

struct Grammar {
    types: Vec<Type>,
    indexes: HashMap<&'static str, TypeIndex>,
    name_pattern: Regex,
    namespace_pattern: Regex,
}

/// The first place at which a message differs from its grammar.
#[derive(Debug, thiserror::Error)]
pub struct Violation {
    /// The innermost name is first.
    path: Vec<String>,
    cause: String,
}

impl Violation {
    pub(super) fn new(cause: impl Display) -> Self {
        Self {
            path: Vec::new(),
            cause: cause.to_string(),
        }
    }

    pub(super) fn add_parent(mut self, name: &str) -> Self {
        self.path.push(name.to_owned());
        self
    }
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = Vec::from_iter(self.path.iter().rev().map(String::as_str)).join("/");
        write!(formatter, "{path} {}", self.cause)
    }
}

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("^(?:{pattern})$")).expect("the patterns of the grammar are valid")
}

/// Returns the pattern of a URI reference of RFC 3986 that needs no escaping.
fn create_namespace_pattern() -> String {
    let plain = "-A-Za-z0-9._~!$()*+,;=";
    let path = format!("[{plain}:@/]*");
    let authority = format!("//([{plain}:]*@)?[{plain}]*(:[0-9]{{1,5}})?");
    let absolute =
        format!("[A-Za-z][-A-Za-z0-9+.]*:({authority}(/{path})?|/?([{plain}:@]{path})?)");
    let suffix = format!("[{plain}:@/?]*");
    format!(r"({absolute}|/?([{plain}@]+(/{path})?)?)(\?{suffix})?(#{suffix})?")
}

impl Grammar {
    fn parse(text: &'static str) -> Self {
        let lines = text.lines().filter(|line| !line.starts_with('#'));
        let lines = Vec::from_iter(lines.map(|line| Vec::from_iter(line.split(' '))));
        let names = lines.iter().enumerate();
        let indexes = HashMap::from_iter(names.map(|(index, words)| (words[0], TypeIndex(index))));
        Self {
            types: lines
                .iter()
                .map(|words| parse_type(&words[1..], &indexes))
                .collect(),
            indexes,
            name_pattern: compile_pattern("[A-Za-z_À-ÖØ-öø-ÿ][-.0-9A-Za-z_À-ÖØ-öø-ÿ]*"),
            namespace_pattern: compile_pattern(&create_namespace_pattern()),
        }
    }
}

fn parse_type(words: &[&'static str], indexes: &HashMap<&str, TypeIndex>) -> Type {
    // `n` stands for no limit.
    let parse_count = |text: &str| text.parse().unwrap_or(usize::MAX);
    let parse_field = |word: &&'static str| {
        let parts = Vec::from_iter(word.split(':').chain(["1", "1"]));
        Field {
            name: parts[0],
            type_index: indexes[parts[1]],
            min_count: parse_count(parts[2]),
            max_count: parse_count(parts[3]),
        }
    };
    let create_temporal = |pattern: &str, example| Type::Temporal {
        pattern: compile_pattern(&[pattern, OFFSET_PATTERN].concat()),
        has_date: pattern.starts_with(DATE_PATTERN),
        example,
    };
    match *words {
        ["sequence", ref fields @ ..] => Type::Sequence(fields.iter().map(parse_field).collect()),
        ["choice", ref fields @ ..] => Type::Choice(fields.iter().map(parse_field).collect()),
        ["any"] => Type::Any,
        ["amount", base] => Type::Amount(indexes[base]),
        ["text", min, max] => Type::Text {
            min_chars: parse_count(min),
            max_chars: parse_count(max),
        },
        ["code", ref codes @ ..] => Type::Code(codes.to_vec()),
        ["boolean"] => Type::Code(vec!["true", "false", "1", "0"]),
        ["pattern", pattern] => Type::Pattern(compile_pattern(pattern)),
        ["decimal", digits, decimals, sign] => Type::Decimal {
            max_digits: parse_count(digits),
            max_decimals: parse_count(decimals),
            is_signed: sign == "signed",
        },
        ["date"] => create_temporal(DATE_PATTERN, "2027-03-31"),
        ["time"] => create_temporal(TIME_PATTERN, "09:30:00Z"),
        ["dateTime"] => create_temporal(
            &format!("{DATE_PATTERN}T{TIME_PATTERN}"),
            "2027-03-31T09:30:00Z",
        ),
        _ => panic!("grammar.txt has the unknown definition {words:?}"),
    }
}

impl TypeIndex {
    pub fn get_type(self) -> &'static Type {
        &GRAMMAR.types[self.0]
    }

    /// Returns the type of the only child of the `Document` of `message_name`.
    pub fn from_message_name(message_name: &str) -> Self {
        GRAMMAR.indexes[message_name].get_type().get_fields()[0].type_index
    }
}

impl Type {
    pub fn get_fields(&self) -> &[Field] {
        match self {
            Self::Sequence(fields) | Self::Choice(fields) => fields,
            _ => &[],
        }
    }
}

/// Checks `root`, the child of a `Document` of `message_name`. It normalizes each value that is not free text.
pub fn check_message(root: &mut Element, message_name: &str) -> Result<(), Violation> {
    check_element(root, TypeIndex::from_message_name(message_name))
}

/// Sorts the elements below `root` into the order of `message_name`.
pub fn sort_message(root: &mut Element, message_name: &str) {
    sort_children(root, TypeIndex::from_message_name(message_name));
}

fn sort_children(parent: &mut Element, type_index: TypeIndex) {
    let fields = type_index.get_type().get_fields();
    let find_field = |child: &Element| fields.iter().position(|field| child.has_name(field.name));
    parent.children.sort_by_key(find_field);
    for child in &mut parent.children {
        if let Some(index) = find_field(child) {
            sort_children(child, fields[index].type_index);
        }
    }
}

pub(super) fn check_element(element: &mut Element, type_index: TypeIndex) -> Result<(), Violation> {
    check_content(element, type_index.get_type()).map_err(|error| error.add_parent(&element.name))
}

fn require(condition: bool, cause: impl Display) -> Result<(), Violation> {
    condition.then_some(()).ok_or_else(|| Violation::new(cause))
}

fn check_content(element: &mut Element, element_type: &Type) -> Result<(), Violation> {
    let is_amount = matches!(element_type, Type::Amount(_));
    let is_currency =
        |code: &str| code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase());
    require(
        !is_amount || element.get_currency().is_some_and(is_currency),
        "needs a Ccy attribute of three uppercase letters",
    )?;
    require(
        element.attributes.len() == usize::from(is_amount),
        "has an unexpected attribute",
    )?;
    normalize_value(element, element_type);
    match element_type {
        Type::Sequence(_) | Type::Choice(_) | Type::Any if !element.text.is_empty() => {
            Err(Violation::new("has text, expected elements"))
        }
        Type::Sequence(fields) => check_children(&mut element.children, fields),
        Type::Choice(fields) => {
            let first = element.children.first();
            match fields
                .iter()
                .find(|field| first.is_some_and(|child| child.has_name(field.name)))
            {
                Some(field) => check_children(&mut element.children, std::slice::from_ref(field)),
                None => {
                    let names = Vec::from_iter(fields.iter().map(|field| field.name));
                    Err(Violation::new(format_args!(
                        "needs one of {}",
                        names.join(", ")
                    )))
                }
            }
        }
        Type::Any => match &element.children[..] {
            [child] => check_free_content(child, None),
            _ => Err(Violation::new("needs exactly one element")),
        },
        _ if !element.children.is_empty() => Err(Violation::new("has elements, expected text")),
        _ => check_value(&element.text, element_type).map_err(|expected| {
            Violation::new(format_args!(
                "is {}, expected {expected}",
                quote_cell(&element.text)
            ))
        }),
    }
}

/// The receiving hub must see an id or a code as the gateway has read it. Only free text stays as it is.
fn normalize_value(element: &mut Element, element_type: &Type) {
    let trimmed = element.text.trim();
    let is_free_text = matches!(*element_type, Type::Text { max_chars, .. } if max_chars > MAX_ID_CHARS || trimmed.is_empty());
    if !is_free_text && (trimmed.len() < element.text.len() || !trimmed.is_ascii()) {
        element.text = normalize_text(trimmed);
    }
}

fn check_children(children: &mut [Element], fields: &[Field]) -> Result<(), Violation> {
    let mut index = 0;
    for field in fields {
        let first_index = index;
        while let Some(child) = children
            .get_mut(index)
            .filter(|child| child.has_name(field.name))
        {
            check_element(child, field.type_index)?;
            index += 1;
        }
        let (count, name) = (index - first_index, field.name);
        if count < field.min_count {
            return Err(match children.get(index) {
                Some(child) => Violation::new(format_args!(
                    "has {} where {name} is expected",
                    quote_cell(&child.name)
                )),
                None => Violation::new(format_args!("lacks {name}")),
            });
        }
        require(
            count <= field.max_count,
            format_args!(
                "has {name} {count} times, the maximum is {}",
                field.max_count
            ),
        )?;
    }
    match children.get(index) {
        Some(child) => Err(Violation::new(format_args!(
            "has the unknown or misplaced element {}",
            quote_cell(&child.name)
        ))),
        None => Ok(()),
    }
}

/// Checks that `element` is well-formed when it is written, and that a lax validator finds no type for it.
/// `parent_namespace` is `None` for that of the message.
fn check_free_content(element: &Element, parent_namespace: Option<&str>) -> Result<(), Violation> {
    let is_name = |name: &str| GRAMMAR.name_pattern.is_match(name);
    let is_namespace = |namespace: &str| {
        GRAMMAR.namespace_pattern.is_match(namespace)
            && !namespace.starts_with("http://www.w3.org/2000/xmlns")
    };
    let mut attribute_names = BTreeSet::new();
    let is_valid_attribute = |attribute: &Attribute| {
        let Attribute {
            namespace,
            name,
            value,
        } = attribute;
        is_name(name)
            && is_namespace(namespace)
            && value.chars().all(is_xml_character)
            && (namespace != XML_NAMESPACE
                || matches!(
                    (&**name, &**value),
                    ("lang", _) | ("space", "default" | "preserve")
                ))
    };
    let namespace = element.namespace.as_deref();
    let is_valid = is_name(&element.name)
        && namespace.is_none_or(|namespace| {
            is_namespace(namespace) && !namespace.starts_with("http://www.w3.org/XML")
        })
        && element.text.chars().all(is_xml_character)
        && element.attributes.iter().all(|attribute| {
            is_valid_attribute(attribute)
                && attribute_names.insert((&attribute.namespace, &attribute.name))
        });
    if !is_valid {
        let name = quote_cell(&element.name);
        return Err(Violation::new(format_args!(
            "has an invalid name, namespace, attribute or character in {name}"
        )));
    }
    let may_be_payment = |namespace: Option<&str>| {
        namespace.is_none_or(|namespace| {
            namespace.is_empty() || namespace.contains(":pacs.") || namespace.contains(":camt.")
        })
    };
    let is_nested_message = element.name == "Document" && may_be_payment(namespace);
    let namespace = namespace.or(parent_namespace);
    let is_nested_transaction =
        TRANSACTION_NAMES.contains(&element.name.as_str()) && may_be_payment(namespace);
    require(
        !is_nested_message && !is_nested_transaction,
        format_args!("has a {} of a payment message", element.name),
    )?;
    (element.children.iter()).try_for_each(|child| check_free_content(child, namespace))
}

fn is_xml_character(character: char) -> bool {
    matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// The error describes the expected value.
fn check_value(text: &str, value_type: &Type) -> Result<(), String> {
    match *value_type {
        Type::Amount(base) => check_value(text, base.get_type()),
        Type::Text { .. } if !text.chars().all(is_xml_character) => {
            Err("no control character".to_owned())
        }
        Type::Text {
            min_chars,
            max_chars,
        } if !(min_chars..=max_chars).contains(&text.chars().count()) => {
            Err(format!("{min_chars} to {max_chars} characters"))
        }
        Type::Code(ref codes) if !codes.contains(&text) => {
            Err(format!("one of {}", codes.join(", ")))
        }
        Type::Pattern(ref pattern) if !pattern.is_match(text) => {
            Err(format!("the pattern {pattern}"))
        }
        Type::Decimal {
            max_digits,
            max_decimals,
            is_signed,
        } if !count_digits(text, is_signed).is_some_and(|(digit_count, decimal_count)| {
            digit_count <= max_digits && decimal_count <= max_decimals
        }) =>
        {
            let sign = if is_signed { "" } else { "non-negative " };
            Err(format!(
                "a {sign}number like 1234.5, with at most {max_digits} digits and {max_decimals} decimals"
            ))
        }
        Type::Temporal {
            ref pattern,
            has_date,
            example,
        } if !pattern.is_match(text)
            || has_date && !text[..10].parse().is_ok_and(|date: Date| date.year() > 0) =>
        {
            Err(format!("a value like {example}"))
        }
        _ => Ok(()),
    }
}

/// Returns the numbers of significant digits and decimals, or `None` unless `text` is a decimal.
fn count_digits(text: &str, is_signed: bool) -> Option<(usize, usize)> {
    /// Common validators parse no longer number, even if its zeros are insignificant.
    const MAX_LENGTH: usize = 24;
    let signs: &[char] = if is_signed { &['+', '-'] } else { &['+'] };
    let number = text.strip_prefix(signs).unwrap_or(text);
    let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
    let is_decimal = (1..=MAX_LENGTH).contains(&(integer.len() + fraction.len()))
        && integer
            .bytes()
            .chain(fraction.bytes())
            .all(|byte| byte.is_ascii_digit());
    let decimal_count = fraction.trim_end_matches('0').len();
    is_decimal.then(|| {
        (
            integer.trim_start_matches('0').len() + decimal_count,
            decimal_count,
        )
    })
}
