# Six real projects, translated
