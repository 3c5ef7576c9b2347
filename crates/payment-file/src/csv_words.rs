//! The names of currencies and months, as titles and spreadsheets use them.

/// The currencies of ISO 4217, in any letter case.
const CURRENCY_CODES: &str = "AED AFN ANG AOA ARS AUD AWG AZN BBD BDT BGN BHD BIF BMD BND BRL BSD BTN \
    BWP BYN BZD CAD CDF CHF CLP CNY CRC CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GHS GIP GMD \
    GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD \
    KZT LAK LBP LKR LRD LSL LYD MDL MGA MKD MMK MNT MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD \
    OMR PAB PGK PHP PKR PLN PYG QAR RSD RWF SAR SBD SCR SDG SEK SGD SHP SLE SRD SSP STN SVC SYP SZL THB \
    TJS TMT TND TTD TWD TZS UAH UGX USD UYU UZS VED VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG";
/// The other currencies of ISO 4217, which are words or names unless they are in upper case.
const UPPER_CASE_CURRENCY_CODES: &str =
    "ALL AMD BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY";
/// The English names of the currency units of ISO 4217, in the singular.
pub const CURRENCY_UNIT_NAMES: &str = "afghani ariary baht balboa birr bolivar bolívar boliviano cedi colon colón \
    cordoba córdoba dalasi denar dinar dirham dobra dollar dong dram escudo florin forint franc gourde guarani \
    guilder hryvnia kina kip koruna krona krone kuna kwacha kwanza kyat lari lei lek lempira leone leu lev lilangeni \
    lira loti manat mark metical naira nakfa ngultrum ouguiya paanga pataca peso pound pula quetzal rand reais real \
    renminbi rial riel ringgit riyal rmb ruble rufiyaa rupee rupiah shekel sheqel shilling sol som somoni taka tala \
    tenge tugrik vatu won złoty";
/// Each month in English, German, French, Spanish, Italian, Portuguese, Dutch, the Nordic languages, Polish,
/// Czech, Hungarian and Turkish.
const MONTH_NAMES: [&str; 12] = [
    "january januar jänner janvier enero gennaio janeiro januari tammikuu styczeń leden január ocak",
    "february februar février fevrier febrero febbraio fevereiro februari helmikuu luty únor február şubat",
    "march märz maerz mrz mars marzo março maart mrt marts maaliskuu marzec březen március mart",
    "april avril abril aprile huhtikuu kwiecień duben április nisan",
    "may mai mayo maggio maio mei maj toukokuu květen május mayıs",
    "june juni juin junio giugno junho kesäkuu czerwiec červen čvn június haziran",
    "july juli juillet julio luglio julho heinäkuu lipiec červenec čvc július temmuz",
    "august août aout agosto augustus augusti elokuu sierpień srpen augusztus ağustos",
    "september septembre septiembre settembre setembro syyskuu wrzesień září szeptember eylül",
    "october oktober octobre octubre ottobre outubro lokakuu październik říjen október ekim",
    "november novembre noviembre novembro marraskuu listopad kasım",
    "december dezember décembre decembre diciembre dicembre dezembro desember joulukuu grudzień prosinec aralık",
];
const MIN_MONTH_LETTERS: usize = 3;

/// Returns whether `list`, whose words are separated by spaces, has `word`.
pub fn is_listed(list: &str, word: &str) -> bool {
    list.split(' ').any(|other| other == word)
}

/// Returns whether `word` is a code of ISO 4217, and not an ordinary word that is spelled like one.
pub fn is_currency_code(word: &str) -> bool {
    is_listed(CURRENCY_CODES, &word.to_uppercase()) || is_listed(UPPER_CASE_CURRENCY_CODES, word)
}

/// Returns whether `word` is the name of a currency unit, or that with the ending of a plural.
pub fn is_currency_name(word: &str) -> bool {
    let word = word.to_lowercase();
    let mut names = CURRENCY_UNIT_NAMES
        .split(' ')
        .chain(["euro", "sterling", "yen", "yuan", "zloty"]);
    names.any(|name| matches!(word.strip_prefix(name), Some("" | "s" | "es" | "r")))
}

/// Returns the number of the first month whose name starts with `word`, in any letter case.
pub fn parse_month(word: &str) -> Option<i8> {
    let word = word.to_lowercase();
    let has_name = |names: &&str| names.split(' ').any(|name| name.starts_with(&word));
    let mut months = (1..).zip(MONTH_NAMES);
    (months.find(|(_, names)| has_name(names)))
        .filter(|_| word.chars().count() >= MIN_MONTH_LETTERS)
        .map(|(month, _)| month)
}
